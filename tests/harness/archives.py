"""An archive, with the commands that write and read it."""

import base64
import json
import os
import shutil
import signal
import subprocess
from collections.abc import Mapping
from datetime import datetime
from pathlib import Path
from typing import Any

from .cluster import PORT, Cluster
from .command import Command
from .steps import status
from .waiting import HarnessError, eventually

BLOBS = {"s.dl": ".decl blob(text: symbol)", "network.toml": 'sources.s.schema = "s.dl"'}


def seconds(time: str) -> float:
    return datetime.fromisoformat(time).timestamp()


def load(cluster: Cluster, writes: int) -> None:
    """Gives `blob` of the source `s` 4 MB with each write. That does not compress, so every third fills a part."""
    for _ in range(writes):
        cluster.write("s", insert={"blob": [[base64.b64encode(os.urandom(600_000)).decode()] for _ in range(5)]})


class Archive:
    """By default it is a folder beside the cluster's. `environment` has the variables of its store."""

    def __init__(self, cluster: Cluster, url: str | None = None, environment: Mapping[str, str] | None = None) -> None:
        self.cluster, self.environment = cluster, dict(environment or {})
        self.folder = cluster.folder / "archive"
        self.url, self.restores = url or str(self.folder), 0

    def start(self, *flags: object, cluster: Cluster | None = None) -> Command:
        """An archiver of its cluster, or of another."""
        # It inherits no variable that could name another store, or other credentials.
        access = (cluster or self.cluster).access().items()
        inherited = {name: value for name, value in access if name.startswith(("CUTWATER_", "LD_PRELOAD", "AHEAD"))}
        words = [self.cluster.binary, "archive", "--to", self.url, *flags]
        return Command(*words, environment=inherited | self.environment)

    def note(self, cluster: Cluster | None = None) -> dict[str, Any]:
        """What the status says of it."""
        return dict(*status(cluster or self.cluster).get("archives", []))

    def stop(self, archiver: Command) -> None:
        """Ends an archiver once it has added the latest cuts."""
        self.catch_up()
        archiver.process.terminate()
        archiver.process.wait()

    def catch_up(self, cluster: Cluster | None = None) -> str:
        """Waits until it has a cut that is later than all so far, and gives the time of the latest before the call."""
        cluster = cluster or self.cluster
        time: str = status(cluster)["time"]

        def has_passed() -> bool:
            now = status(cluster)
            return any(
                it["time"] > time and seconds(now["time"]) - it["lag_ms"] / 1000 > seconds(time) + 0.0005
                for it in now.get("archives", [])
            )

        eventually(has_passed)
        return time

    def records(self) -> list[Path]:
        """Those of a folder, in order."""
        return sorted(self.folder.glob("cuts/*/*/[0-9][0-9][0-9]"))

    def cli(self, *words: object) -> subprocess.CompletedProcess[str]:
        """Runs a command that reads it, and knows of no cluster."""
        command = [self.cluster.binary, *map(str, words), "--archive", self.url]
        return subprocess.run(command, capture_output=True, text=True, timeout=120, env=self.environment)

    def run(self, *words: object) -> str:
        """The output of one that must succeed."""
        if (done := self.cli(*words)).returncode != 0:
            raise HarnessError(f"{words} exited with {done.returncode}: {done.stderr}")
        return done.stdout

    def try_restore(self, *flags: object) -> subprocess.CompletedProcess[str]:
        """Restores a copy into a folder that nothing uses."""
        shutil.rmtree(self.cluster.folder / "copy", ignore_errors=True)
        return self.cli("restore", "--as-copy", "--data", self.cluster.folder / "copy", *flags)

    def restore(self, *flags: object, hosts: int = 1) -> tuple[Cluster, dict[str, Any]]:
        """A new cluster on other ports, yet to be started, and what `restore` has printed on each of its hosts."""
        files = {it.name: it.read_text() for it in self.cluster.folder.iterdir() if it.suffix in (".dl", ".toml")}
        self.restores += 1
        new = Cluster(files, hosts=hosts, port=PORT + 100 * self.restores)
        new.secret, new.needs_init = self.cluster.secret, False
        (new.folder / "secret").write_bytes(new.secret)
        printed = {self.run("restore", "--data", new.data(host + 1), *flags) for host in range(hosts)}
        assert len(printed) == 1, f"the hosts have restored different cuts: {printed}"
        return new, json.loads(printed.pop())


def start_with_parts(archive: Archive, where: str) -> Command:
    """Gives an archiver whose first "backup", or else one of whose records, is to have a part."""
    if where == "backup":
        load(archive.cluster, 4)
        return archive.start()
    archiver = archive.start()
    archive.catch_up()
    archiver.signal(signal.SIGSTOP)
    load(archive.cluster, 4)
    archiver.signal(signal.SIGCONT)
    return archiver
