"""A cluster whose hosts are network namespaces, the faults of a fleet, and traffic that checks every event."""

import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
os.environ.setdefault("CUTWATER_BINARY", str(ROOT / "target/release/cutwater"))
sys.path[:0] = [str(ROOT / "tests"), str(ROOT / "tests/audit"), str(ROOT / "clients/python/src")]
from auditor.hosts import Hosts, run  # noqa: E402
from cutwater import Client  # noqa: E402
from harness.cluster import PORT, Cluster, Outcome  # noqa: E402
from harness.waiting import wait_for  # noqa: E402

__all__ = ["Cluster", "Fleet", "Traffic", "diamonds", "say"]
START = time.monotonic()


def say(text: str) -> None:
    print(f"{time.monotonic() - START:7.1f}  {text}", flush=True)


def diamonds(sources: int, groups: int = 3) -> dict[str, str]:
    """Each source has one row, its own position. That passes through both arms of a diamond."""
    network = "".join(f'[sources.s{i}]\nschema = "s.dl"\nkeys.head = ["tenant"]\n' for i in range(sources))
    for g in range(min(groups, sources)):
        heads = [f"s{i}.head" for i in range(g, sources, groups)]
        network += "".join(f'[programs.{arm}{g}]\nrules = "arm.dl"\ninputs.head = {heads}\n' for arm in "lr")
        network += f'[programs.j{g}]\nrules = "join.dl"\ninputs.l = "l{g}.arm"\ninputs.r = "r{g}.arm"\n'
    return {
        "s.dl": ".decl head(tenant: symbol, n: number)\n",
        "arm.dl": ".decl head, arm(tenant: symbol, n: number)\n.input head\n.output arm\narm(t, n) :- head(t, n).\n",
        "join.dl": ".decl l, r(tenant: symbol, n: number)\n.input l, r\n"
        ".decl both(tenant: symbol, a: number, b: number)\n.output both\nboth(t, a, b) :- l(t, a), r(t, b).\n",
        "network.toml": network + '[views.both]\nfrom = "j*.both"\ntenant_column = "tenant"\n',
    }


class Fleet(Cluster):
    """Host N is 10.231.0.N, in the zones a, b and c by turns. Those beyond the first `hosts` join."""

    def __init__(self, files: Mapping[str, str], hosts: int, spare: int = 0) -> None:
        self.net = Hosts(hosts + spare)
        super().__init__(files, hosts=hosts)
        self.zones: dict[int, str] = {}
        self.memory = Path(tempfile.mkdtemp(dir="/dev/shm"))
        """It has each host's runtime directory."""

    def ip(self, host: int) -> str:
        return f"10.231.0.{host}"

    def zone(self, host: int) -> str:
        return self.zones.get(host, "abc"[(host - 1) % 3])

    def address(self, host: int) -> str:
        return f"{self.ip(host)}@{self.zone(host)}"

    def launch(self, host: int = 1, *flags: object, join: bool = False) -> None:
        if self.needs_init:
            self.init()
        hosts = ",".join(self.address(n + 1) for n in range(self.hosts))
        first = [self.folder / "network.toml", "--port", PORT, "--hosts", hosts, *flags]
        what = first if host <= self.hosts else ["--join", ",".join(self.urls())]
        namespace = f"--net=/proc/{os.getpid()}/fd/{self.net.namespaces[self.ip(host)]}"
        command: list[object] = ["nsenter", namespace, self.binary, "up", *what, "--host", self.address(host)]
        command += ["--data", self.data(host), "--secret-file", self.folder / "secret", "--admin-port", PORT - 1]
        environment = os.environ | {"NO_COLOR": "1", "RUNTIME_DIRECTORY": str(self.memory / str(host))}
        (self.memory / str(host)).mkdir(exist_ok=True)
        with open(self.folder / f"up-{host}.log", "a") as log:
            self.ups[host] = subprocess.Popen(
                [*map(str, command)],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=environment,
                start_new_session=True,
            )

    def firewall(self, host: int, rule: str = "") -> None:
        chains = (f"chain {hook} {{ type filter hook {hook} priority 0; {rule} }};" for hook in ("input", "output"))
        script = f"flush ruleset\ntable ip fleet {{ {' '.join(chains)} }}\n"
        run(self.net.namespaces[self.ip(host)], ["nft", "-f", "-"], script)

    def power_off(self, *hosts: int) -> None:
        """No connection is closed, and the notes are lost. But the page cache survives."""
        for host in hosts:
            self.firewall(host, "drop;")
        self.crash(*hosts)
        for host in hosts:
            shutil.rmtree(self.memory / str(host))

    def power_on(self, *hosts: int) -> None:
        for host in hosts:
            self.firewall(host)
            self.launch(host)

    def restart(self, *hosts: int) -> None:
        self.stop(*hosts)
        for host in hosts:
            self.launch(host)

    def probe(self, host: int, path: str) -> Outcome:
        return self.once(None, "GET", path, url=f"http://{self.ip(host)}:{PORT - 1}", timeout=3)

    def await_probe(self, host: int, path: str, seconds: float) -> bool:
        return bool(wait_for(lambda: self.probe(host, path)[0] == 200, seconds))

    def hosts_of(self, role: str, *names: str) -> list[int]:
        return [h for h in sorted(self.ups) if any(not names or n["name"] in names for n in self.nodes(role, h))]

    def cut_log_hosts(self) -> list[int]:
        return self.hosts_of("log", "log-0", "log-1", "log-2")

    def complaints(self) -> str:
        """What `cutwater status` says below its list of nodes."""
        return self.cli("status").stdout.split("\n\n")[-1]


class Traffic:
    """For each source, a producer and a watch of the Python client. Each event's answer must be its position."""

    def __init__(self, cluster: Cluster, sources: Iterable[int], pause: float = 0.1) -> None:
        self.cluster, self.sources, self.pause, self.events = cluster, list(sources), pause, 0
        self.wrong: list[str] = []
        self.sent: dict[int, list[float]] = {i: [] for i in self.sources}
        self.acked: dict[int, list[float]] = {i: [] for i in self.sources}
        self.seen: dict[int, list[float]] = {i: [] for i in self.sources}
        self.is_over = False
        for i in self.sources:
            cluster.register(f"t{i}", "q", ".decl q(a: number, b: number)\n.output q\nq(a, b) :- both(_, a, b).")
            for task in (self._write, self._watch):
                threading.Thread(target=self._guard, args=(task, i), daemon=True).start()
        assert self.flows(60), "the traffic did not begin"

    def _client(self, subject: str, i: int) -> Client:
        """Each begins at another gateway."""
        urls = self.cluster.urls()
        return Client(urls[i % len(urls) :] + urls[: i % len(urls)], self.cluster.token(subject, 86400), timeout=86400)

    def _guard(self, task: Callable[[int], None], i: int) -> None:
        try:
            task(i)
        except Exception as error:
            if not self.is_over:
                self.wrong.append(f"s{i}: {error!r}")
                say(f"WRONG: {self.wrong[-1]}")

    def _write(self, i: int) -> None:
        producer = self._client(f"source:s{i}", i).producer(f"s{i}")
        while not self.is_over:
            self.sent[i].append(time.monotonic())
            n = len(self.sent[i])
            assert producer.write(insert={"head": [[f"t{i}", n]]}) == n, "a position is given twice, or skipped"
            self.acked[i].append(time.monotonic())
            time.sleep(self.pause)

    def _watch(self, i: int) -> None:
        answer: set[tuple[object, ...]] = set()
        cut = -1
        for event in self._client(f"tenant:t{i}", i + 1).watch("q"):
            if change := event.changes.get("q"):
                inserts, deletes = {tuple(r) for r in change.insert}, {tuple(r) for r in change.delete}
                assert deletes <= answer and not inserts & answer, "an inexact diff"
                answer = answer - deletes | inserts
            n = event.positions[f"s{i}"]
            assert event.cut > cut and n >= len(self.seen[i]), "an event goes back"
            assert answer == ({(n, n)} if n else set()), f"the answer at {n} is {answer}"
            cut, self.events = event.cut, self.events + 1
            self.seen[i] += [time.monotonic()] * (n - len(self.seen[i]))

    def flows(self, seconds: float) -> bool:
        """Whether each source has had the diff of a further write within this time."""
        sent = {i: len(self.sent[i]) for i in self.sources}
        return bool(wait_for(lambda: all(len(self.seen[i]) > sent[i] for i in self.sources), seconds))

    def waits(self, ends: dict[int, list[float]], since: float) -> list[list[float]]:
        """For each source, those that have ended since then, or have yet to."""
        waits = []
        for i in self.sources:
            sent = list(self.sent[i])
            done = ends[i] + [time.monotonic()] * len(sent)
            waits.append([end - began for began, end in zip(sent, done, strict=False) if end >= since])
        return waits

    def report(self, what: str, since: float) -> float:
        """Prints the waits since then, counting those that have not ended. Gives the longest."""
        writes, diffs = (self.waits(ends, since) for ends in (self.acked, self.seen))

        def spread(waits: list[list[float]]) -> str:
            every = sorted(wait for of_source in waits for wait in of_source) or [0]
            median, p99 = (every[len(every) * share // 100] for share in (50, 99))
            return f"median {median:.3f}, p99 {p99:.2f}, longest {every[-1]:.2f} s"

        late = sum(max(waits, default=0) > 2 for waits in diffs)
        say(f"{what}: writes {spread(writes)}; diffs {spread(diffs)}; over 2 s at {late} of {len(diffs)} sources")
        return max(max(waits, default=0) for waits in writes + diffs)

    def finish(self) -> None:
        self.is_over = True
        say(f"{self.events} events were checked, and {len(self.wrong)} were wrong")
        if self.wrong:
            sys.exit(2)
