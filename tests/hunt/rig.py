"""What `feeds.py` and `edges.py` share: the faults of three hosts on loopback addresses, a subscriber that keeps a
record, and the verdict.
"""

import http.client
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import contextmanager, suppress

from harness import events, wait_for
from script import Cluster

SEED = int(sys.argv[3])
SABOTAGE = os.environ.get("SABOTAGE")
problems, counts = [], Counter()


def without_suffixes(id):
    """The cursor of an event's cut. Its cluster's name, after `~~`, belongs to that."""
    return re.sub(r"(?<!~)~(?!~).*", "", id)


def expect(promise, condition, detail=""):
    counts[promise] += 1
    if not condition:
        problems.append(promise)
        if problems.count(promise) <= 5:
            print(
                f"{time.strftime('%T')} BROKEN {promise}: {str(detail() if callable(detail) else detail)[:900]}",
                flush=True,
            )
    return condition


def verdict():
    print(f"FAILED: {dict(Counter(problems))};" if problems else "PASSED:", dict(sorted(counts.items())), flush=True)
    sys.exit(bool(problems))


threading.excepthook = lambda error: sys.excepthook(error.exc_type, error.exc_value, error.exc_traceback)


class Loops:
    """Threads that each repeat a step, with dice of their own, until the `with` block ends."""

    def __init__(self, *steps, salt=""):
        self.over = threading.Event()
        self.threads = [
            threading.Thread(
                target=self.repeat, args=(step, random.Random(f"{SEED} {n} {step.__name__}{salt}")), daemon=True
            )
            for n, step in enumerate(steps)
        ]

    def repeat(self, step, dice):
        while not self.over.is_set():
            step(dice)

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self.over.set()
        for thread in self.threads:
            thread.join()


@contextmanager
def paused(*pids):
    def send(number):
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, number)

    send(signal.SIGSTOP)
    try:
        yield
    finally:
        send(signal.SIGCONT)


@contextmanager
def filtered(*rules, hook="input"):
    """Has nft apply these rules to all that arrives, or leaves. So run it in a network namespace of its own."""
    table = f"t{threading.get_ident()}"
    text = f"table inet {table} {{ chain c {{ type filter hook {hook} priority 0; {'; '.join(rules)}; }}; }}"
    subprocess.run(["nft", text], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "inet", table], check=True)


class Hosts(Cluster):
    """A cluster whose faults may overlap. None loses a log's data."""

    def __init__(self, files, *flags):
        super().__init__(files, *flags, hosts=3)
        self.restarting = threading.Lock()

    def urls(self):
        return [f"http://127.0.0.{host}:{self.port}" for host in (1, 2, 3)]

    def pids(self, role=None, host=None):
        return [
            node["pid"]
            for each in ([host] if host else (1, 2, 3))
            for node in self.nodes(role, each)
            if node.get("pid")
        ]

    def fault(self, dice):
        time.sleep(dice.uniform(0.5, 3))
        kind, host, seconds = (
            dice.choice(["kill", "kill", "kill all", "pause", "pause", "host", "all hosts", "partition", "loss"]),
            dice.randint(1, 3),
            dice.uniform(0.2, 4),
        )
        pids = self.pids(dice.choice(["log", "log", "gateway", "program", "query"]))
        counts["faults"] += 1
        if kind.startswith("kill"):
            for pid in pids if kind == "kill all" else dice.sample(pids, min(1, len(pids))):
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
        elif kind == "pause":
            with paused(*dice.sample(pids, min(1, len(pids)))):
                time.sleep(seconds)
        elif kind in ("partition", "loss"):
            some = "numgen random mod 100 < 20 " if kind == "loss" else ""
            with filtered(
                f"ip daddr 127.0.0.{host} tcp dport {self.port}-{self.port + 80} {some}drop",
                f"ip saddr 127.0.0.{host} tcp sport {self.port}-{self.port + 80} {some}drop",
            ):
                time.sleep(seconds)
        else:
            with self.restarting:
                hosts = [host] if kind == "host" else [1, 2, 3]
                self.crash(*hosts)
                time.sleep(seconds / 2)
                for each in hosts:
                    self.launch(each)

    def restart(self, dice):
        """One host or all crash, and may lose all folders but their log servers'."""
        time.sleep(dice.uniform(8, 20))
        with self.restarting:
            hosts = dice.sample([1, 2, 3], dice.choice([1, 1, 3]))
            folders = [node["dir"] for host in hosts for node in self.nodes(host=host) if node["role"] != "log"]
            self.crash(*hosts)
            for folder in folders * dice.randrange(2):
                shutil.rmtree(folder, ignore_errors=True)
            for host in hosts:
                self.launch(host)
        counts["faults"] += 1

    def settle(self):
        ready = wait_for(
            lambda: all(self.once(None, "GET", "/readyz", url=url, timeout=5)[0] == 200 for url in self.urls()), 90
        )
        expect("Q20", ready, "a gateway is not ready 90 s after the last fault")

    def keep_if_broken(self):
        if problems and not SABOTAGE:
            os.environ["KEEP"] = "1"
            print("kept", self.folder)


class Subscriber:
    """Follows a watch from gateway to gateway by its cursor. `record` has each event that it has applied."""

    def __init__(self, cluster, who, *queries):
        self.cluster, self.who, self.queries, self.record, self.cursor = cluster, who, queries, [], None
        threading.Thread(target=self.follow, daemon=True).start()

    def follow(self):
        while True:
            target = f"/v1/watch?progress_ms=200&queries={','.join(self.queries)}" + (
                f"&after={self.cursor}" if self.cursor else ""
            )
            # A cluster that has ended has no gateway to choose.
            with suppress(OSError, http.client.HTTPException, IndexError):
                response = self.cluster.send(self.who, "GET", target, timeout=8)
                if not expect("Q14", response.status in (200, 503), lambda: (response.status, response.read())):
                    return
                for kind, cursor, event in events(response) if response.status == 200 else ():
                    if cursor:
                        expect("Q13", (kind == "snapshot") == (self.cursor is None), kind)
                        self.record.append(event)
                        self.cursor = cursor
                response.close()
            time.sleep(0.1)

    def reaches(self, source, position):
        return wait_for(lambda: self.record and self.record[-1]["positions"][source] >= position, 90)

    def states(self):
        """Each event, with the answers after it."""
        answers, last = {name: set() for name in self.queries}, None
        for event in list(self.record):
            expect("Q5", not last or event["cut"] > last["cut"], (last, event))
            expect(
                "B7",
                not last or all(event["positions"].get(name, n) >= n for name, n in last["positions"].items()),
                (last, event),
            )
            for name, change in event["changes"].items():
                gone, come = (set(map(tuple, change[side])) for side in ("delete", "insert"))
                expect("Q6", gone <= answers[name] and not come & answers[name], change)
                answers[name] = answers[name] - gone | come
            last = event
            yield event, answers
