#!/usr/bin/env python3
"""An operator who mixes up folders, beside clients that check every answer. See README.md."""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any
from unittest import mock

from clocks import Clock
from harness import Cluster, wait_for

SOURCES = "a", "b"
QUERY = ".decl q(key: symbol)\n.output q\nq(k) :- item(k)."
PATIENCE = 90


class Broken(Exception):
    """A promise does not hold."""


def network(extra_sources: int) -> str:
    names = [*SOURCES, *(f"extra{n}" for n in range(extra_sources))]
    sources = "".join(f'[sources.{name}]\nschema = "s.dl"\n' for name in names)
    return sources + '[views.item]\nfrom = "*.item"\npublic = true\n'


def copy_folder(source: Path, target: Path, keeps_seals: bool) -> None:
    """A link keeps a birth time, as a snapshot of the volume does."""

    def copy_file(old: str, new: str) -> object:
        return (os.link if keeps_seals and Path(old).name.startswith("seal-") else shutil.copy2)(old, new)

    shutil.copytree(source, target, copy_function=copy_file, ignore=shutil.ignore_patterns("up.sockets"))


class Clients:
    """One producer for each source, whose write number N is one row and must get position N; and a reader."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.generation = cluster, 0
        self.problems: list[str] = []
        self.counts: Counter[str] = Counter()
        self.sent: dict[str, list[str]] = {source: [] for source in SOURCES}
        self.confirmed: dict[str, list[str | None]] = {source: [] for source in SOURCES}
        """The history that came with each position, if one did."""
        self.served = dict.fromkeys(SOURCES, 0)
        self.cut = 0
        self.stopping = threading.Event()
        self.threads: list[threading.Thread] = []

    def start(self) -> None:
        self.stopping.clear()
        steps = [self.read, *(lambda source=source: self.write(source) for source in SOURCES)]
        self.threads = [threading.Thread(target=self.repeat, args=[step], daemon=True) for step in steps]
        for thread in self.threads:
            thread.start()

    def stop(self) -> None:
        self.stopping.set()
        for thread in self.threads:
            thread.join()

    def repeat(self, step: Callable[[], None]) -> None:
        while not self.stopping.wait(0.1):
            # nodes.json may be moved away while it is read, or name no gateway.
            with suppress(OSError, IndexError, RuntimeError, json.JSONDecodeError):
                step()

    def write(self, source: str) -> None:
        sent, seq = self.sent[source], len(self.confirmed[source]) + 1
        if len(sent) < seq:
            sent.append(f"{source}-{self.generation}-{seq}")
        body = {"producer": "p", "seq": seq, "insert": {"item": [[sent[-1]]]}}
        status, answer = self.cluster.once(
            f"source:{source}", "POST", f"/v1/sources/{source}/transactions", body, timeout=2
        )
        if status == 200 and answer["position"] == seq:
            self.confirmed[source].append(answer.get("history"))
            self.counts["writes"] += 1
        elif status not in (None, 503):
            self.problems.append(f"write {seq} to {source} got {status}: {answer}")

    def read(self) -> None:
        status, answer = self.cluster.once("tenant:t", "GET", "/v1/queries/q/answer", timeout=2)
        if status != 200:
            self.problems += [f"an answer got {status}: {answer}"] if status not in (None, 503) else []
            return
        positions = {source: answer["positions"].get(source, 0) for source in SOURCES}
        expected = {row for source in SOURCES for row in self.sent[source][: positions[source]]}
        if difference := expected ^ {row for (row,) in answer["rows"]}:
            self.problems.append(f"the answer at {positions} is wrong in {sorted(difference)[:5]}")
        if any(positions[source] < self.served[source] for source in SOURCES):
            self.problems.append(f"an answer is at {positions}, after one at {self.served}")
        self.served, self.cut = positions, answer["cut"]
        self.counts["answers"] += 1

    def positions(self) -> dict[str, int]:
        return {source: len(self.confirmed[source]) for source in SOURCES}

    def go_on(self, seconds: float) -> bool:
        """Whether new writes to all sources are confirmed and served."""
        before = self.positions()
        wait_for(lambda: self.problems or all(self.served[it] > before[it] + 1 for it in SOURCES), seconds)
        if self.problems:
            raise Broken(self.problems[0])
        return all(self.served[it] > before[it] + 1 for it in SOURCES)

    def rewind(self, kept: dict[str, int]) -> None:
        """Goes on in a restored cluster. An undone position must be refused, before and after its reuse."""
        undone = [(source, at + 1, it) for source in SOURCES for at, it in enumerate(self.confirmed[source]) if it]
        last_kept = [it for it in undone if it[1] == kept[it[0]]]
        undone = [it for it in undone if it[1] in (kept[it[0]] + 1, len(self.confirmed[it[0]])) and it[1] > kept[it[0]]]
        for source in SOURCES:
            self.sent[source] = self.sent[source][: kept[source]]
            self.confirmed[source] = [*self.confirmed[source], None][: kept[source]]
        self.served, self.generation = dict.fromkeys(SOURCES, 0), self.generation + 1
        self.check_histories(undone, 410)
        self.start()
        if not self.go_on(PATIENCE):
            raise Broken("the restored cluster does not go on")
        self.check_histories(undone, 410)
        self.check_histories(last_kept, 200)

    def check_histories(self, writes: list[tuple[str, int, str]], expected: int) -> None:
        for source, position, history in writes:
            target = f"/v1/queries/q/answer?at_least={source}:{position}&history={history}"
            follower = {"follows": {source: position}, "history": history}
            for request in (
                ("tenant:t", "GET", target),
                ("source:extra0", "POST", "/v1/sources/extra0/transactions", follower),
            ):
                status, answer = self.cluster.call(*request)
                if status != expected:
                    raise Broken(f"{request[1:]} got {status}, and not {expected}: {str(answer)[:200]}")
                self.counts["histories"] += 1


class Operator:
    def __init__(self, binary: str, seed: int, earlier: str | None) -> None:
        self.dice, self.binary = random.Random(seed), binary
        hosts, self.servers = self.dice.choice([(1, 3), (1, 6), (3, 3), (3, 3), (3, 3), (3, 6), (6, 6)])
        flags = "--log-servers", self.servers, "--shards", 1, "--gateways", min(hosts, 3)
        files = {"s.dl": ".decl item(key: symbol)\n", "network.toml": network(1)}
        self.cluster = Cluster(files, *flags, hosts=hosts, binary=earlier or binary)
        self.clients, self.hosts = Clients(self.cluster), list(range(1, hosts + 1))
        self.copies: list[tuple[int, Path]] = []
        self.drained: list[int] = []
        self.left: list[int] = []
        self.extra_sources, self.names, self.began = 1, iter(range(10**6)), time.monotonic()
        self.gateways: list[str] = []
        self.moves_unasked = seed % 3 == 0
        self.flags = "--retention", "4s", "--move-after", "3s" if self.moves_unasked else "5m"
        self.clocks: list[dict[str, str]] = [{}]
        """A host starts in one of these environments."""
        for seconds_ahead in (-600, 40) if seed % 2 else ():
            (clock := Clock(self.spare_path())).set(seconds_ahead)
            self.clocks.append(clock.environment)
        listed = self.cluster.urls
        self.cluster.urls = lambda: listed() or self.gateways  # type: ignore[method-assign]
        self.note(f"{hosts} hosts, {self.servers} log servers, in {self.cluster.folder}")

    def note(self, text: str) -> None:
        print(f"{time.strftime('%T', time.gmtime())} {text}", flush=True)

    def spare_path(self) -> Path:
        return self.cluster.folder / f"aside-{next(self.names)}"

    def start(self, hosts: list[int]) -> None:
        for host in self.dice.sample(hosts, len(hosts)):
            listed, self.cluster.urls = self.cluster.urls, lambda: self.gateways  # type: ignore[method-assign]
            with mock.patch.dict(os.environ, self.dice.choice(self.clocks)):
                self.cluster.launch(host, *self.flags, join=host > self.cluster.hosts)
            self.cluster.urls = listed  # type: ignore[method-assign]
            time.sleep(self.dice.choice([0, 0, 0.2, 1]))

    def halt(self, hosts: list[int]) -> None:
        running = [host for host in hosts if host in self.cluster.ups]
        if running and self.dice.random() < 0.3:
            self.cluster.stop(*running)
            return
        for host in running:
            with suppress(ProcessLookupError):
                os.killpg(self.cluster.ups[host].pid, signal.SIGKILL)
        for host in running:
            self.cluster.crash(host)
        time.sleep(0.2)

    def start_with_crashes(self, hosts: list[int]) -> None:
        self.start(hosts)
        while self.dice.random() < 0.35:
            time.sleep(self.dice.uniform(0, 2))
            victims = self.dice.sample(self.hosts, self.dice.randint(1, len(self.hosts)))
            self.note(f"  and restarts {victims}")
            self.halt(victims)
            self.start(victims)

    def status(self) -> dict[str, Any]:
        status, body = self.cluster.once("operator", "GET", "/v1/status", timeout=20)
        return dict(body) if status == 200 else {}

    def settle(self) -> None:
        """The cluster must go on unaided, and every log server catch up."""
        if not self.clients.go_on(PATIENCE):
            raise Broken(f"the cluster does not go on: {self.status().get('waiting')}")
        cut = self.clients.cut

        def lagging() -> list[str]:
            nodes = self.status().get("nodes") or [{"name": "status", "role": None, "health": None}]
            nodes = [it for it in nodes if it["role"] != "gateway"]
            return [it["name"] for it in nodes if it["health"] != "healthy" or (it.get("cut") or 0) < cut]

        if not wait_for(lambda: not lagging(), PATIENCE, 0.3):
            raise Broken(f"{lagging()} do not catch up")
        self.gateways = self.cluster.urls()

    def log_folders(self) -> list[tuple[int, Path]]:
        return [(host, Path(node["dir"])) for host in self.hosts for node in self.cluster.nodes("log", host)]

    def replicas(self) -> list[tuple[int, Path]]:
        """The three folders of one set."""
        number = self.dice.randrange(self.servers // 3)
        folders = wait_for(lambda: len(found := self.log_folders()) == self.servers and found) or []
        return [it for it in folders if int(it[1].name.removeprefix("log-")) // 3 == number]

    def replace(self, host: int, folder: Path, kind: str) -> tuple[Path, Path]:
        """Replaces a log folder, or that of its whole host. Gives its place, and where the right one is."""
        data = self.cluster.data(host)
        if len(list(data.glob("nodes/log-*"))) == 1 and self.cluster.hosts > 1 and self.dice.random() < 0.7:
            folder = data
        folder.mkdir(parents=True, exist_ok=True)  # A server that has just moved has none.
        right, part = folder.rename(self.spare_path()), folder.relative_to(data)
        earlier = [copy / part for owner, copy in self.copies if owner == host and (copy / part).exists()]
        if kind == "damaged":
            copy_folder(right, folder, keeps_seals=True)
            for file in folder.rglob("*.ahead"):
                if written := len((content := bytearray(file.read_bytes())).rstrip(b"\0")):
                    content[self.dice.randrange(written) // 2] ^= 0xFF
                    file.write_bytes(content)
            self.note(f"  {folder.relative_to(data.parent)} is damaged")
        elif kind != "empty" and earlier:
            copy_folder(chosen := self.dice.choice(earlier), folder, keeps_seals=kind == "snapshot")
            self.note(f"  {folder.relative_to(data.parent)} is a {kind} of {chosen.relative_to(data.parent)}")
        else:
            self.note(f"  {folder.relative_to(data.parent)} is empty")
        return folder, right

    @contextmanager
    def frozen(self, host: int) -> Iterator[None]:
        pids = [self.cluster.ups[host].pid, *(it["pid"] for it in self.cluster.nodes(host=host) if it.get("pid"))]
        for number in signal.SIGSTOP, signal.SIGCONT:
            for pid in pids:
                with suppress(ProcessLookupError):
                    os.kill(pid, number)
            if number == signal.SIGSTOP:
                time.sleep(0.2)
                yield

    def take_copies(self) -> None:
        for host in self.hosts:
            with self.frozen(host):
                copy_folder(self.cluster.data(host), copy := self.spare_path(), keeps_seals=True)
            self.copies.append((host, copy))

    def restart(self) -> None:
        hosts = self.dice.sample(self.hosts, self.dice.choice([len(self.hosts), self.dice.randint(1, len(self.hosts))]))
        self.halt(hosts)
        self.start_with_crashes(hosts)

    def one_wrong_folder(self) -> None:
        (host, folder), (other, _), *_ = self.dice.sample(self.replicas(), 2)
        hosts = list({host, *self.dice.sample(self.hosts, self.dice.choice([0, 1, len(self.hosts)]))})
        if other != host and self.dice.random() < 0.5:
            self.note(f"  host {other} misses some writes")
            self.halt([other])
            self.clients.go_on(5)
            hosts = list({other, *hosts})
        self.note(f"  stops {hosts}")
        self.halt(hosts)
        self.replace(host, folder, self.dice.choice(["empty", "copy", "snapshot", "damaged"]))
        self.start_with_crashes(hosts)

    def several_wrong_folders(self) -> None:
        """Snapshots are used only where a folder that is left knows better."""
        replicas = self.dice.sample(self.replicas(), 3)
        wrong, kinds = replicas[: self.dice.choice([2, 2, 3])], ["empty", "copy", "copy", "damaged"]
        if self.cluster.hosts > 1 and self.dice.random() < 0.5:
            self.note(f"  host {replicas[2][0]} misses some writes")
            self.halt([replicas[2][0]])
            self.clients.go_on(10)
        elif len(wrong) == 2 or self.servers > 3:
            kinds += ["snapshot"] * 4
        self.clients.stop()
        time.sleep(2 if "snapshot" in kinds else 0)
        self.halt(self.hosts)
        moved = [self.replace(host, folder, self.dice.choice(kinds)) for host, folder in wrong]
        self.clients.start()
        self.start(self.hosts)
        if self.clients.go_on(12):
            self.note("  it goes on")
            return
        self.note(f"  it waits: {str(self.status().get('waiting'))[:200]}")
        self.clients.counts["waits"] += 1
        if self.dice.random() < 0.3 and self.status().get("waiting") and self.recover(is_whole=False):
            return
        self.halt(self.hosts)
        for folder, right in moved:
            if folder.exists():
                folder.rename(self.spare_path())
            right.rename(folder)
        self.start_with_crashes(self.hosts)

    def move_to_new_disks(self) -> None:
        self.halt(self.hosts)
        for data in map(self.cluster.data, self.hosts):
            copy_folder(data.rename(self.spare_path()), data, keeps_seals=False)
        self.start(self.hosts)
        time.sleep(self.dice.uniform(0, 3))
        for host in self.hosts:
            self.cluster.cli("reseal", "--data", self.cluster.data(host))

    def drain(self) -> None:
        leaver, newcomer = self.dice.choice(self.log_folders())[0], max(self.hosts + self.drained + self.left) + 1
        self.hosts.append(newcomer)
        self.start([newcomer])
        if not wait_for((self.cluster.data(newcomer) / "nodes.json").exists, PATIENCE):
            raise Broken(f"host {newcomer} does not join")
        is_dead = self.dice.random() < 0.4
        self.note(f"  host {leaver}, {'dead' if is_dead else 'alive'}, for host {newcomer}")
        if is_dead:
            self.halt([leaver])
            self.hosts.remove(leaver)
            if self.moves_unasked and self.dice.random() < 0.7 and len(self.cluster.nodes("gateway")) > 1:
                self.note("  and is not drained")
                self.left.append(leaver)
                return
        elif self.dice.random() < 0.6:
            with suppress(subprocess.TimeoutExpired):
                self.cluster.cli("drain", f"127.0.0.{leaver}", timeout=self.dice.uniform(0.3, 3))
            self.dice.choice([self.restart, self.one_wrong_folder])()
        if not wait_for(lambda: self.cluster.cli("drain", f"127.0.0.{leaver}").returncode == 0, PATIENCE):
            raise Broken(f"host {leaver} is not drained")
        self.halt([leaver])
        self.hosts = [host for host in self.hosts if host != leaver]
        self.drained.append(leaver)

    def drained_host_returns(self) -> None:
        """On its own folder, on an old one or on none, beside some other mistake."""
        host = self.dice.choice(self.drained)
        if self.dice.random() < 0.5 and self.cluster.data(host).exists():
            self.replace(host, self.cluster.data(host), self.dice.choice(["empty", "copy", "snapshot"]))
        if host == 1 and self.dice.random() < 0.5:
            self.cluster.init()
        self.note(f"  host {host}")
        self.start([host])
        self.episode([self.restart, self.one_wrong_folder])
        self.halt([host])

    def left_host_returns(self) -> None:
        """Its folder is sealed, and its log server runs elsewhere."""
        self.hosts.append(host := self.left.pop())
        self.note(f"  host {host}")
        self.start([host])
        self.dice.choice([self.restart, self.one_wrong_folder, self.several_wrong_folders])()

    def revise(self) -> None:
        self.extra_sources += 1
        self.cluster.define({"network.toml": network(self.extra_sources)})
        command = "apply", self.cluster.folder / "network.toml"
        if self.dice.random() < 0.5:
            with suppress(subprocess.TimeoutExpired):
                self.cluster.cli(*command, timeout=self.dice.uniform(0.1, 1))
            self.episode([self.restart, self.one_wrong_folder])
        if not wait_for(lambda: self.cluster.cli(*command).returncode == 0, PATIENCE, 1):
            raise Broken(f"the revision is not applied: {self.cluster.cli(*command).stderr}")

    def recover(self, is_whole: bool = True) -> bool:
        self.clients.stop()
        backup = self.spare_path()
        ran = self.cluster.cli("recover", self.cluster.folder / "network.toml", backup)
        self.note(f"  recover: {ran.stdout.strip()} {ran.stderr.strip() if ran.returncode else ''}")
        if ran.returncode and not is_whole:
            self.clients.start()
            return False
        if ran.returncode:
            raise Broken("recover fails on a sound cluster")
        report = json.loads(ran.stdout)
        kept = dict.fromkeys(SOURCES, 0) | {it["name"]: it["position"] for it in report["sources"]}
        if any(kept[source] < confirmed for source, confirmed in self.clients.positions().items()):
            self.clients.counts["recoveries with losses"] += 1
            if is_whole or not report["findings"]:
                raise Broken(f"recover tells of no loss, though {self.clients.positions()} were confirmed")
        self.halt(list(self.cluster.ups))
        for folder in self.cluster.folder.glob("data-*"):
            folder.rename(self.spare_path())
        self.hosts, self.drained, self.left = list(range(1, self.cluster.hosts + 1)), [], []
        self.copies, self.gateways = [], [f"http://127.0.0.1:{self.cluster.port}"]
        for host in self.hosts:
            self.cluster.cli("restore", backup, "--data", self.cluster.data(host), check=True)
        self.start_with_crashes(self.hosts)
        if self.cluster.call("tenant:t", "PUT", "/v1/queries/q", QUERY, timeout=5)[0] not in (200, 201):
            raise Broken(f"the restored cluster does not begin: {self.status().get('waiting')}")
        self.clients.rewind(kept)
        self.settle()
        self.take_copies()
        return True

    def episode(self, choices: list[Callable[[], object]]) -> None:
        act = self.dice.choice(choices)
        self.note(act.__name__)
        self.clients.counts[act.__name__] += 1
        act()
        self.settle()

    def run(self, seconds: float) -> None:
        self.gateways = [f"http://127.0.0.1:{self.cluster.port}"]
        (self.start_with_crashes if self.cluster.binary == self.binary else self.start)(self.hosts)
        if self.cluster.call("tenant:t", "PUT", "/v1/queries/q", QUERY, timeout=5)[0] not in (200, 201):
            raise Broken(f"the cluster does not begin: {self.status().get('waiting')}")
        self.clients.start()
        self.settle()
        if self.cluster.binary != self.binary:
            self.episode([self.revise, self.restart] + [self.drain] * (self.cluster.hosts > 1))
            self.note("upgrade")
            self.halt(self.hosts)
            self.cluster.binary = self.binary
            self.start_with_crashes(self.hosts)
            self.settle()
        self.take_copies()
        choices = [self.take_copies, self.restart, self.move_to_new_disks, self.revise, self.recover]
        choices += [self.one_wrong_folder, self.several_wrong_folders] * 3
        while time.monotonic() - self.began < seconds:
            more = [self.drain] * (self.cluster.hosts > 1) + [self.drained_host_returns] * bool(self.drained)
            self.episode(choices + (more + [self.left_host_returns] * bool(self.left)) * 2)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("seed", type=int)
    parser.add_argument("seconds", type=float)
    parser.add_argument("--upgrade-from", metavar="BINARY")
    arguments = parser.parse_args()
    operator = Operator(os.path.abspath(arguments.binary), arguments.seed, arguments.upgrade_from)
    try:
        operator.run(arguments.seconds)
    except Broken as problem:
        print(f"FAILED: {problem}; {dict(operator.clients.counts)}; see {operator.cluster.folder}")
        return 1
    finally:
        operator.clients.stop()
        operator.cluster.crash()
    shutil.rmtree(operator.cluster.folder)
    print(f"PASSED: {dict(operator.clients.counts)}")
    return 0


if __name__ == "__main__":
    sys.exit(main())
