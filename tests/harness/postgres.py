"""A real Postgres, and the feed that follows it."""

import os
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Self

from .cluster import PORT, Cluster
from .source_db import rows
from .waiting import HarnessError, eventually, wait_for

OWNER = "nobody" if os.getuid() == 0 else None
"""Postgres refuses to run as root."""


def installed() -> Path:
    """The folder of the system's Postgres. Debian keeps it off the PATH."""
    initdb = max(Path("/usr/lib/postgresql").glob("*/bin/initdb"), default=None) or shutil.which("initdb")
    if not initdb:
        raise HarnessError("this test needs Postgres 15 or later")
    return Path(initdb).resolve().parent


class Postgres:
    """It trusts everybody, and runs within a `with` block. `bin` is the folder of its programs."""

    def __init__(self, *settings: str, port: int = PORT + 90, bin: Path | str | None = None) -> None:
        self.folder, self.port, self.settings = Path(tempfile.mkdtemp(prefix="postgres-")), port, settings
        self.url = f"postgres://postgres@127.0.0.1:{port}/postgres"
        self.bin = Path(bin or installed())
        if OWNER:
            shutil.chown(self.folder, OWNER)
        self.as_owner(self.bin / "initdb", "-N", "-EUTF8", "-Upostgres", "-Atrust", "data")

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop(signal.SIGQUIT)
        shutil.rmtree(self.folder, ignore_errors=True)

    def as_owner(self, *command: Path | str) -> None:
        subprocess.run(command, cwd=self.folder, user=OWNER, check=True, capture_output=True)

    def start(self) -> None:
        settings = ["wal_level=logical", "unix_socket_directories=", "listen_addresses=127.0.0.1", "fsync=off"]
        command = [str(self.bin / "postgres"), "-D", "data", "-p", str(self.port)]
        command += [f"--{each}" for each in (*settings, *self.settings)]
        with open(self.folder / "log", "a") as log:
            self.process = subprocess.Popen(command, cwd=self.folder, user=OWNER, stderr=log)
        eventually(lambda: subprocess.call([self.bin / "pg_isready", "-q", "-d", self.url]) == 0)

    def stop(self, number: int = signal.SIGINT) -> None:
        self.process.send_signal(number)
        self.process.wait(60)

    def sql(self, statements: str) -> list[tuple[int | str, ...]]:
        """Runs them as one transaction, and gives the rows of the last, sorted. Digits are taken for numbers."""
        printed = subprocess.check_output(
            [self.bin / "psql", "-XqAt", "-F", "\t", "-c", statements, self.url], text=True
        )
        return sorted(
            tuple(int(it) if it.isdigit() else it for it in line.split("\t")) for line in printed.splitlines()
        )

    @contextmanager
    def open_transaction(self) -> Iterator[int]:
        """Gives the id of one that has done nothing, and that is rolled back at the end of a `with` block."""
        command, pipe = [str(self.bin / "psql"), "-XqAt", self.url + "?application_name=open"], subprocess.PIPE
        with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as psql:
            assert psql.stdout
            print("BEGIN; SELECT txid_current();", file=psql.stdin, flush=True)
            yield int(psql.stdout.readline())


class Feed:
    """`cutwater feed postgres db`, of a server or a connection string. It is killed at the end of a `with` block."""

    def __init__(self, cluster: Cluster, postgres: Postgres | str, *flags: str, **environment: str) -> None:
        database = postgres if isinstance(postgres, str) else postgres.url
        self.launch(cluster, ["postgres", "db", "--database", database, *flags], environment)

    def launch(self, cluster: Cluster, words: list[str], environment: dict[str, str]) -> None:
        descriptor, name = tempfile.mkstemp(prefix="feed-", suffix=".log")
        self.errors = Path(name)
        command = [str(cluster.binary), "feed", *words, "--log", "info"]
        self.process = subprocess.Popen(command, env=cluster.access() | environment, stderr=descriptor)
        os.close(descriptor)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, failure: type[BaseException] | None = None, *_: object) -> None:
        self.process.kill()
        self.process.wait()
        if failure:
            print(f"--- the end of the feed's log\n{self.log()[-4000:]}")

    def log(self) -> str:
        return self.errors.read_text(errors="replace")

    def has_stopped(self) -> bool:
        return self.process.poll() is not None

    def error(self) -> str:
        """Waits until it stops, and gives the reason."""
        assert wait_for(self.has_stopped), "the feed goes on"
        return self.log().partition("error: ")[2]

    def await_rows(self, cluster: Cluster, relation: str, expected: Sequence[tuple[object, ...]]) -> None:
        """Asserts that a relation comes to have just these rows, and that the feed goes on."""
        wait_for(lambda: rows(cluster, relation) == expected or self.has_stopped())
        assert rows(cluster, relation) == expected and not self.has_stopped(), f"it has {rows(cluster, relation)}"

    def await_stream(self) -> Self:
        """Waits until its snapshot is written, and it follows the changes."""
        wait_for(lambda: "following Postgres" in self.log() or self.has_stopped(), 90)
        if "following Postgres" not in self.log():
            raise HarnessError("the feed did not start: " + self.log()[-500:])
        return self
