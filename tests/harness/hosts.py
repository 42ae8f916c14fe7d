"""A cluster of several hosts with one relation, whose log servers a test can drive away from their first hosts."""

import shutil
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from . import processes
from .cluster import PORT, Cluster, Outcome
from .waiting import eventually

FILES = {
    "s.dl": ".decl item(key: number)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.item]\nfrom = ["s.item"]\npublic = true\n',
}
QUICK = ("--move-after", "2s")


class Hosts(Cluster):
    """Each first host has a gateway. A log server leaves a host that has been dead for 4 s."""

    def __init__(self, *flags: object, hosts: int = 3) -> None:
        super().__init__(FILES, *QUICK, "--shards", 1, "--gateways", hosts, *flags, hosts=hosts)
        self.keys: list[int] = []
        """Those that `add` has written."""

    def url(self, host: int) -> str:
        return f"http://127.0.0.{host}:{PORT}"

    def urls(self) -> list[str]:
        return super().urls() or [self.url(1)]

    def start(self) -> None:
        super().start()
        self.register("t", "q", ".decl q(key: number)\n.output q\nq(k) :- item(k).")

    def offer(self, key: int, host: int | None = None, patience: float = 60) -> Outcome:
        """Writes a row once, however often that is tried."""
        body = {"producer": f"p{key}", "seq": 1, "insert": {"item": [[key]]}}
        url = self.url(host) if host else None
        return self.call("source:s", "POST", "/v1/sources/s/transactions", body, url=url, timeout=3, patience=patience)

    def add(self, host: int | None = None) -> None:
        """Writes the next key, which must get the next position."""
        key = len(self.keys) + 1
        status, answer = self.offer(key, host)
        assert status == 200, answer
        assert answer["position"] == key, "a position is confirmed twice, or skipped"
        self.keys.append(key)

    def assert_serves_all(self, *hosts: int) -> None:
        for host in hosts:
            target = f"/v1/queries/q/answer?at_least=s:{len(self.keys)}"
            status, answer = self.call("tenant:t", "GET", target, url=self.url(host), timeout=5)
            assert status == 200, f"host {host}: {answer}"
            assert sorted(answer["rows"]) == [[key] for key in self.keys], f"host {host}"

    def join(self, *hosts: int) -> None:
        for host in hosts:
            self.launch(host, *QUICK, join=True)
        eventually(lambda: all((self.data(host) / "nodes.json").exists() for host in hosts))

    def settle(self) -> None:
        """Waits until the three log servers are healthy."""

        def healthy() -> list[Any]:
            status, report = self.once("operator", "GET", "/v1/status", timeout=2)
            nodes = report["nodes"] if status == 200 else []
            return [node for node in nodes if node["name"].startswith("log-") and node["health"] == "healthy"]

        eventually(lambda: len(healthy()) == 3)

    def outlast(self, *hosts: int) -> None:
        """Kills each host in turn, until its log server has caught up on another. A write follows each."""
        for host in hosts:
            self.settle()
            self.crash(host)
            eventually(lambda: len(self.nodes("log")) == 3, 90)
            eventually(lambda: all(any(Path(node["dir"]).glob("cluster-*")) for node in self.nodes("log")))
            if super().urls():
                self.settle()
                self.add()

    def empty(self, *hosts: int) -> None:
        """Kills these hosts if they run, and removes their folders and their logs."""
        for host in hosts:
            if host in self.ups:
                self.crash(host)
            shutil.rmtree(self.data(host))
            (self.folder / f"up-{host}.log").unlink()

    def copy(self, host: int) -> None:
        """Copies a host's folder, for `put_back`."""
        subprocess.run(["cp", "-a", self.data(host), self.folder / f"copy-{host}"], check=True)

    def put_back(self, host: int) -> None:
        shutil.rmtree(self.data(host))
        (self.folder / f"copy-{host}").rename(self.data(host))

    def signal_host(self, host: int, number: signal.Signals) -> None:
        supervisor = self.ups[host].pid
        processes.send([supervisor, *processes.children(supervisor)], number)

    @contextmanager
    def paused(self, *hosts: int) -> Iterator[None]:
        for host in hosts:
            self.signal_host(host, signal.SIGSTOP)
        yield
        for host in hosts:
            self.signal_host(host, signal.SIGCONT)

    def await_warning(self, host: int, text: str) -> None:
        eventually(lambda: text in self.log(host))


class SixHosts(Hosts):
    """The first three have the cut log and the registry, and the others the source."""

    def __init__(self) -> None:
        super().__init__(hosts=6)
        self.flags = ["--shards", "1", "--gateways", "6", "--log-servers", "6", "--move-after", "1h"]
