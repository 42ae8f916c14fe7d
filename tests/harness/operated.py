"""A cluster whose hosts have zones and admin ports, and steady traffic that checks every diff."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Self

from cutwater import Client

from .cluster import PORT, Cluster, Outcome
from .waiting import eventually

ADMIN_PORT = PORT - 1
FILES = {
    "s.dl": ".decl item(key: number)\n",
    "p.dl": ".decl item(key: number)\n.input item\n.decl twice(key: number)\n.output twice\ntwice(2 * k) :- item(k).\n",
    "network.toml": """
        sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs.item = "s.item" }
        views.twice = { from = ["p.twice"], public = true }
    """,
}
QUERY = ".decl q(key: number)\n.output q\nq(k) :- twice(k)."


def zoned(host: int) -> str:
    """Hosts take the zones a, b and c in turn."""
    return f"127.0.0.{host}@{'abc'[(host - 1) % 3]}"


class Operated(Cluster):
    """Hosts beyond the first `hosts` join."""

    def __init__(self, *flags: object, hosts: int = 3) -> None:
        super().__init__(FILES, *flags)
        self.first_hosts, self.needs_init = range(1, hosts + 1), True

    def launch(self, host: int = 1, *flags: object, join: bool = False) -> None:
        join = join or host not in self.first_hosts
        placement = [] if join else ["--hosts", ",".join(map(zoned, self.first_hosts)), "--host", zoned(host)]
        super().launch(host, *placement, "--admin-port", ADMIN_PORT, *flags, join=join)

    def address(self, host: int) -> str:
        return zoned(host)

    def start(self) -> None:
        for host in self.first_hosts:
            self.launch(host)
        self.wait_until_ready()
        self.register("t", "q", QUERY)

    def probe(self, host: int, path: str) -> Outcome:
        return self.once(None, "GET", path, url=f"http://127.0.0.{host}:{ADMIN_PORT}")

    def await_probe(self, host: int, path: str) -> None:
        eventually(lambda: self.probe(host, path)[0] == 200, pause=0.01)

    def restart_by_probes(self, host: int) -> None:
        self.await_probe(host, "/stoppable")
        self.stop(host)
        self.launch(host)
        self.await_probe(host, "/readyz")


class Traffic:
    """Within a `with` block, writes one row after another. Each must get the next position, and come in one diff."""

    def __init__(self, cluster: Cluster, pause: float = 0.02) -> None:
        self.cluster, self.pause, self.is_over = cluster, pause, threading.Event()
        self.sent: list[float] = []
        self.write_waits: list[float] = []
        self.diff_waits: list[float] = []

    def __enter__(self) -> Self:
        self.writer = Client(self.cluster.urls(), self.cluster.token("source:s"), timeout=60)
        self.reader = Client(self.cluster.urls(), self.cluster.token("tenant:t"), timeout=60)
        self.events = iter(self.reader.watch("q"))
        assert not next(self.events).changes["q"].insert
        threads = ThreadPoolExecutor()
        self.tasks = [threads.submit(self._write), threads.submit(self._watch)]
        self.await_diffs()
        return self

    def __exit__(self, failure: type[BaseException] | None, *_: object) -> None:
        if not failure:
            self.await_diffs()
        self.is_over.set()
        for task in [] if failure else self.tasks:
            task.result(60)

    def await_diffs(self) -> None:
        """Waits for the diff of a write that has yet to be sent."""
        sent = len(self.sent)
        eventually(lambda: any(task.done() and task.result() for task in self.tasks) or len(self.diff_waits) > sent)

    def _write(self) -> None:
        producer = self.writer.producer("s")
        while not self.is_over.wait(self.pause):
            self.sent.append(time.monotonic())
            assert producer.write(insert={"item": [[len(self.sent)]]}) == len(self.sent)
            self.write_waits.append(time.monotonic() - self.sent[-1])
        producer.write(insert={"item": [[0]]})

    def _watch(self) -> None:
        for event in self.events:
            change = event.changes.get("q")
            keys = sorted(row[0] for row in change.insert) if change else []
            assert not (change and change.delete)
            for key in filter(None, keys):
                assert key == 2 * (len(self.diff_waits) + 1), "a row has come twice, or was skipped"
                self.diff_waits.append(time.monotonic() - self.sent[len(self.diff_waits)])
            if 0 in keys:
                assert len(self.diff_waits) == len(self.sent)
                return
