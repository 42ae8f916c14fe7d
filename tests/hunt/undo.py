#!/usr/bin/env python3
"""Undoes history under load, and checks that nothing crosses from one history to another.

    undo.py BINARY PORT SEED ERAS [FLAGS FOR UP]

An era ends when all three hosts crash. Some or all log servers' folders are then put back from a copy, or two disks
are lost, or nothing is done. The cluster must then wait, until the operator brings the latest folders back or runs
`recover` and `restore`. Within an era nodes are killed and paused. Each transaction names the one before it, so an
answer shows which history it is of. It exits with 0 (held), 1 (broken) or 2 (could not tell). With SABOTAGE=1 the
record forgets that anything was undone, and it must fail.
"""

import contextlib
import http.client
import os
import random
import shutil
import signal
import sys
import threading
import time
import traceback
from collections import Counter, namedtuple
from pathlib import Path

from harness import events, wait_for
from harness.recovery import launch, recover, restore
from script import Cluster, broken, holds, unclear

SEED, ERAS, FLAGS = int(sys.argv[3]), int(sys.argv[4]), sys.argv[5:] or ["--log-servers", 6, "--retention", "20s"]
SOURCES, WINDOW, PATIENCE = ["a", "b", "c", "d"], 12, 90
COLUMNS = "(source: symbol, seq: number, id: number)"
FILES = {
    "s.dl": f".decl link{COLUMNS}\n",
    "copy.dl": f".decl link{COLUMNS} .decl copy{COLUMNS} .input link .output copy\ncopy(s, n, i) :- link(s, n, i).\n",
    "network.toml": "".join(f'[sources.{s}]\nschema = "s.dl"\nkeys.link = ["seq"]\n' for s in SOURCES)
    + '[programs.first]\nrules = "copy.dl"\ninputs.link = "*.link"\n[programs.second]\nrules = "copy.dl"\n'
    'inputs.link = "first.copy"\n'
    '[views.link]\nfrom = "*.link"\npublic = true\n[views.copy]\nfrom = "second.copy"\npublic = true\n',
}
Write = namedtuple("Write", "source seq parent")
Place = namedtuple("Place", "cursor cut positions rows era")
writes, problems, counts, is_over = {}, [], Counter(), threading.Event()  # The first has all that was ever sent, by id.


def complain(promise, detail):
    problems.append(f"{promise}: era {era.number} ({era.beginning}) at {time.time():.3f}: {detail}"[:700])


def lineage(id):
    while id:
        yield id
        id = writes[id].parent


class Era:
    def __init__(self, number, beginning, kept):
        """`kept` has a write of each source that must still be there."""
        self.number, self.beginning, self.kept = number, beginning, kept
        self.acknowledged, self.seen, self.reached = {s: [] for s in SOURCES}, {s: {} for s in SOURCES}, {}

    def judge(self):
        """All that was acknowledged, read or resumed from is of one history."""
        for source in SOURCES:
            last = [self.kept[source], *self.acknowledged[source]][-1]
            history = {*lineage(last)}
            if lost := {*self.acknowledged[source], self.kept[source]} - history - {0}:
                complain("B2", f"{source} has lost {len(lost)} writes, from {min(writes[id].seq for id in lost)} on")
            for id in [id for id in self.seen[source] if id and id not in history and last not in lineage(id)][:1]:
                complain("Q17", f"{source}:{writes[id].seq} of another history was in {self.seen[source][id]}")


def write(source, rng):
    subject, path = f"source:{source}", f"/v1/sources/{source}"

    def insist(*request):
        while (outcome := cluster.once(subject, *request, url=rng.choice(urls), timeout=3))[0] in (
            None,
            503,
        ) and not is_over.wait(0.05):
            pass
        return outcome

    status, latest = insist("GET", f"{path}/producers/p")
    seq, parent = (latest["seq"], int(latest["checkpoint"])) if status == 200 else (0, 0)
    era.seen[source][parent] = "its producer's latest write"
    while not is_over.wait(rng.expovariate(25)):
        seq, id = seq + 1, rng.getrandbits(60)
        writes[id] = Write(source, seq, parent)
        status, reply = insist(
            "POST",
            f"{path}/transactions",
            {
                "producer": "p",
                "seq": seq,
                "checkpoint": str(id),
                "consecutive": True,
                "delete": {"link": [[None, seq - WINDOW, None]]},
                "insert": {"link": [[source, seq, id]]},
            },
        )
        if status != 200 or reply["position"] != seq:
            return status in (None, 503) or complain("W1", f"{source}'s write {seq} answered {status} {reply}")
        era.acknowledged[source].append(parent := id)
        counts["writes"] += 1


class Reader:
    """Goes on from its last event, or from one of any earlier era."""

    def __init__(self, number):
        self.name, self.subject, self.rng = f"q{number}", f"tenant:t{number}", random.Random(f"{SEED} {number}")
        self.place, self.past, self.acked, self.is_steady = None, [], [], number < 2
        cluster.register(
            f"t{number}",
            self.name,
            f".decl a{COLUMNS} .output a\na(s, n, i) :- {['link', 'copy'][number % 2]}(s, n, i).",
        )

    def heads(self, rows, positions):
        """The latest write of each source, if the rows are those of a history at these positions."""
        heads = {source: id for source, seq, id in rows if seq == positions[source]}
        wanted = {
            (source, writes[id].seq, id)
            for source, head in heads.items()
            for id, _ in zip(lineage(head), range(WINDOW), strict=False)
        }
        return heads if rows == wanted and all(source in heads or not positions[source] for source in SOURCES) else None

    def step(self, before, event):
        inserts, deletes = (
            {*map(tuple, event["changes"].get(self.name, {}).get(sign, []))} for sign in ("insert", "delete")
        )
        old = before.rows if before else frozenset()
        rows = old - deletes | inserts
        is_later = (
            not before
            or event["cut"] > before.cut
            and all(event["positions"][s] >= p for s, p in before.positions.items())
        )
        return (
            rows
            if is_later and deletes <= old and not inserts & old and self.heads(rows, event["positions"]) is not None
            else None
        )

    def watch(self):
        rng, dice = self.rng, 1 if self.is_steady else self.rng.random()
        starts = (
            [None]
            if dice < 0.1
            else self.acked[::-1]
            if dice < 0.25 and self.acked
            else [rng.choice(self.past)]
            if dice < 0.6 and self.past
            else [self.place]
        )
        is_acked, before = 0.1 <= dice < 0.25 and self.acked, starts[0]
        after = (
            "&after=acked&replay=false"
            if is_acked
            else f"&after={before.cursor}"
            if before
            else rng.choice(["", "&stale=ok"])
        )
        began = time.time()
        response = cluster.send(
            self.subject,
            "GET",
            f"/v1/watch?queries={self.name}&progress_ms=100{after}",
            url=rng.choice(urls),
            timeout=4,
        )
        with response:
            resumes = "resumes" if before and before.era == era.number else "resumes from an earlier era"
            counts[f"{resumes if before else 'snapshots'}: {response.status}"] += 1
            if response.status not in (200, 503, *[410] * bool(before), *[409] * bool(is_acked)):
                complain("I4b", f"{self.name}{after} answered {response.status} {response.read()}")
            if response.status == 410 and before is self.place and not is_acked:
                self.place = None
            deadline = time.time() + (1e9 if self.is_steady else rng.expovariate(2))
            for kind, cursor, event in events(response) if response.status == 200 else []:
                if kind == "error":
                    return event["code"] == "cursor_gone" or complain("I4b", f"{self.name} ended with {event}")
                if kind != "comment":
                    fits = [
                        (start, rows)
                        for start in starts
                        if (kind == "snapshot") == (not start) and (rows := self.step(start, event)) is not None
                    ]
                    if not fits:
                        self.place = None
                        return complain(
                            "I2",
                            f"{self.name}{after}: after {starts[0] and starts[0]._replace(rows=0)}, the {kind} {event}",
                        )
                    self.place = Place(cursor, event["cut"], event["positions"], fits[0][1], era.number)
                    for place in [self.place, *[fits[0][0]] * bool(before)]:
                        for source, id in self.heads(place.rows, place.positions).items():
                            era.seen[source][id] = (
                                f"the {kind} at cut {event['cut']} of {self.name}{after}, "
                                f"asked at {began:.3f}, come at {time.time():.3f}"
                            )
                    starts, era.reached[self.name], counts["events"] = (
                        [self.place],
                        event["positions"],
                        counts["events"] + 1,
                    )
                if time.time() > deadline:
                    break
        if self.place and not self.is_steady and response.status == 200:
            self.past = [*self.past[-150:], self.place]
            if rng.random() < 0.2:
                self.acked.append(self.place)  # A restore may bring back any of them.
                cluster.once(
                    self.subject,
                    "POST",
                    "/v1/acks",
                    {"queries": [self.name], "cursor": self.place.cursor},
                    url=rng.choice(urls),
                    timeout=3,
                )

    def play(self):
        while not is_over.wait(0.03):
            with contextlib.suppress(OSError, http.client.HTTPException):
                self.watch()


def disturb(rng, seconds):
    deadline = time.time() + seconds
    while time.sleep(rng.expovariate(3)) or time.time() < deadline:
        with contextlib.suppress(OSError, IndexError, KeyError, TypeError):
            node = rng.choice(cluster.nodes(rng.choice(["log", "log", None])))
            if str(cluster.folder) in Path(f"/proc/{node['pid']}/cmdline").read_text():
                os.kill(node["pid"], number := rng.choice([signal.SIGKILL, signal.SIGSTOP]))
                counts["faults"] += 1
                number == signal.SIGSTOP and (time.sleep(rng.expovariate(2)), os.kill(node["pid"], signal.SIGCONT))


def catch_up():
    """Every source takes a write, and every reader sees it."""
    had = {source: len(ids) for source, ids in era.acknowledged.items()}

    def late():
        return [s for s in SOURCES if len(era.acknowledged[s]) <= had[s]] or [
            r.name
            for r in readers
            for s in SOURCES
            if era.reached.get(r.name, {}).get(s, 0) < writes[era.acknowledged[s][had[s]]].seq
        ]

    if not wait_for(lambda: not late(), PATIENCE):
        complain("I1d", f"{sorted({*late()})} stand still after {PATIENCE} s without a fault")


def whole_logs():
    found = [
        line
        for line in str(cluster.once("operator", "GET", "/metrics", timeout=3)[1]).splitlines()
        if line.startswith("cutwater_logs_catching_up{")
    ]
    return len(found) == len(logs) and not any(float(line.split()[-1]) for line in found)


def expect_a_wait(nodes):
    """Each request would get a 4xx from a log that served, and change nothing."""
    skipping = {"producer": "probe", "seq": 9, "consecutive": True}
    sources = {source for node in nodes for source in node["sources"]}
    requests = [(f"source:{s}", "POST", f"/v1/sources/{s}/transactions", skipping) for s in sorted(sources)[:1]]
    for request in requests or [("tenant:t0", "GET", "/v1/queries/none/answer")]:
        if (outcome := cluster.call(*request, patience=3, timeout=3))[0] not in (None, 503):
            complain("B2", f"logs that have gone back answer {outcome}")


rng, copies = random.Random(SEED), []
with Cluster(FILES, *FLAGS, hosts=3) as cluster:
    wait_for(lambda: len({node["host"] for node in cluster.nodes()}) == 3, 60)
    urls, logs, readers = cluster.urls(), cluster.nodes("log"), [Reader(number) for number in range(8)]
    groups = [
        [node for node in logs if node["sources"] == sources]
        for sources in map(list, sorted({tuple(node["sources"]) for node in logs}))
    ]
    era = Era(0, "new", dict.fromkeys(SOURCES, 0))
    while True:
        is_over.clear()
        threads = [
            threading.Thread(target=write, args=(source, random.Random(rng.random())), daemon=True)
            for source in SOURCES
        ]
        threads += [threading.Thread(target=reader.play, daemon=True) for reader in readers]
        threading.excepthook = lambda failure: complain(
            "checker", "".join(traceback.format_exception(failure.exc_value))[-500:]
        )
        [thread.start() for thread in threads]
        disturb(rng, rng.choice([0, 2, 6]))
        problems or catch_up()
        problems or wait_for(whole_logs, PATIENCE) or complain("I5a", "some replica does not catch up")
        time.sleep(rng.uniform(0, 3))
        cluster.crash()
        time.sleep(0.5), is_over.set(), [thread.join() for thread in threads], era.judge()
        print(f"era {era.number} ({era.beginning}) is over at {time.time():.3f}", flush=True)
        if problems or era.number == ERAS:
            break
        kept = {source: ids[-1] for source, ids in era.acknowledged.items()}
        copies.append((cluster.folder / f"copy-{era.number}", dict(kept)))
        for node in logs:
            shutil.copytree(node["dir"], copies[-1][0] / node["name"])
        beginning = rng.choice(["a restart", "two disks", "all logs"] + ["some logs"] * 3 * (len(groups) > 1))
        beginning, latest = beginning if len(copies) > 1 else "a restart", copies[-1][0]
        if beginning.endswith("logs"):
            (copy, had), nodes = rng.choice(copies[-4:-1]), logs if beginning == "all logs" else rng.choice(groups)
            for node in nodes:
                os.rename(node["dir"], latest / f"own-{node['name']}")
                shutil.copytree(copy / node["name"], node["dir"])
            beginning += f" from {copy.name}: {[node['name'] for node in nodes]}"
        if beginning == "two disks":
            had, left = dict.fromkeys(SOURCES, 0), f"127.0.0.{rng.randint(1, 3)}"
            for node in (nodes := [node for node in logs if node["host"] != left]):
                os.rename(node["dir"], latest / f"own-{node['name']}")
        if beginning != "a restart":
            launch(cluster)
            expect_a_wait(nodes)
            if rng.random() < 0.3:
                cluster.crash()
                for node in nodes:
                    shutil.rmtree(node["dir"])
                    os.rename(latest / f"own-{node['name']}", node["dir"])
                beginning += ", and the latest folders"
            else:
                recovered = {source["name"]: source["position"] for source in recover(cluster)["sources"]}
                lost = {source for node in nodes for source in node["sources"] if not os.environ.get("SABOTAGE")}
                kept |= {source: had[source] for source in lost}
                problems += [
                    f"B2: {s} is recovered at {recovered}"
                    for s in kept
                    if kept[s] and recovered[s] < writes[kept[s]].seq
                ]
                restore(cluster, *FLAGS, hosts=3)
                beginning, copies = f"{beginning}, and recover", []
                counts["recoveries"] += 1
        era = Era(era.number + 1, beginning, kept)
        for host in rng.sample([1, 2, 3], 3) if not cluster.ups else []:
            cluster.launch(host), time.sleep(rng.choice([0, 0, 2]))
    problems += [
        f"panic: {line}" for host in (1, 2, 3) for line in cluster.log(host).splitlines() if "panicked" in line
    ]
    print(dict(sorted(counts.items())), *problems[:12], sep="\n")
    totals = (
        f"seed {SEED}, {era.number} eras, {counts['faults']} faults, {counts['writes']} writes, "
        f"{counts['events']} events judged"
    )
    if problems:
        os.environ["KEEP"] = "1"
        (unclear if all(problem.startswith("checker") for problem in problems) else broken)(
            f"{dict(Counter(p.split(':')[0] for p in problems))}; {totals}"
        )
    holds(totals)
