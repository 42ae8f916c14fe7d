#!/usr/bin/env python3
"""sources.py BINARY PORT SEED ERAS [FLAGS FOR UP]: sources and relations come and go under load and faults, and the
registry is put back.

An era ends when all three hosts crash. The cut log's folders are then often put back from an earlier era, and a new
cluster is made by `recover`, with the first network. The sources' folders never are, so each source has one history, of
which nothing may be lost. Backups are taken two at a time, and some are restored in the end. It needs nft. With
`SABOTAGE=1` it must fail. With `PATIENT=1` nothing is applied in the first seconds of an era.
"""

import http.client
import json
import os
import random
import shutil
import subprocess
import sys
import time
from contextlib import suppress
from datetime import datetime
from unittest.mock import ANY

from harness import events, wait_for
from harness.recovery import launch, recover, restore
from harness.waiting import HarnessError
from rig import SABOTAGE, SEED, Hosts, Loops, counts, expect, problems, verdict
from script import BINARY, PORT, Cluster

ERAS, FLAGS = int(sys.argv[4]), sys.argv[5:] or ["--log-servers", 9, "--retention", "10s"]
SOURCES, RELATIONS, COLUMNS = (
    list("abcdefghijkl"),
    ["r0", "r1", "r2", "r3"],
    "(origin: symbol, seq: number, id: number)",
)
EVERYTHING = {source: RELATIONS for source in SOURCES}
QUERIES = {
    name: f".decl a{COLUMNS} .output a\na(o, n, i) :- {name}(o, n, i)." for name in ("direct", "copied", "shape")
}
sent, history = (
    {},
    {source: [] for source in SOURCES},
)  # Every transaction by its id, and the ids that each source has taken.
served, entries, backups, numbers = [], [], [], iter(range(1 << 60))


def files(shape, name):
    """A network with these relations of these sources. Its view `shape` lists them, so an event says what it must
    hold.
    """
    facts = "".join(f'shape("{source}.{relation}", 0, 0).\n' for source in shape for relation in shape[source])
    patterns = json.dumps([f"{source}.{relation}" for source in shape for relation in shape[source]])
    return {
        f"{name}-{source}.dl": "".join(f".decl {relation}{COLUMNS}\n" for relation in shape[source]) for source in shape
    } | {
        f"{name}.dl": (
            f".decl row, copy, shape{COLUMNS} .input row .output copy, shape\ncopy(o, n, i) :- row(o, n, i).\n{facts}"
        ),
        f"{name}.toml": "".join(f'[sources.{source}]\nschema = "{name}-{source}.dl"\n' for source in shape)
        + f'[programs.p]\nrules = "{name}.dl"\ninputs.row = {patterns}\n'
        + "".join(
            f"[views.{view}]\nfrom = {origin}\npublic = true\n"
            for view, origin in [("direct", patterns), ("copied", '"p.copy"'), ("shape", '"p.shape"')]
        ),
    }


def apply(to, shape, *flags):
    name = f"n{next(numbers)}"
    to.define(files(shape, name))
    return to.cli("apply", to.folder / f"{name}.toml", "--drop-facts", *flags, timeout=200)


def revise(dice):
    """Each era has more names to choose from, so each put-back can lose some."""
    time.sleep(dice.uniform(0, 1.5))
    known = SOURCES[: 3 + era * len(SOURCES) // ERAS]
    shape = {
        source: dice.sample(RELATIONS, dice.randint(1, 2))
        for source in dice.sample(known, dice.randint(2, min(6, len(known))))
    }
    ran = (
        cluster.cli("rollback", "--drop-facts", timeout=200)
        if dice.random() < 0.1
        else apply(cluster, shape, "--timeout", dice.choice(["300ms", "8s", "8s"]))
    )
    counts["revisions" if ran.returncode == 0 else "refusals"] += 1


def recover_the_latest_network():
    """`recover` refuses a network that shows tenants more than the last that the folders know."""
    for network in sorted(cluster.folder.glob("n*.toml"), key=os.path.getmtime, reverse=True):
        try:
            return recover(cluster, network.name)
        except HarnessError as refusal:
            if "could show tenants more" not in str(refusal):
                raise
    raise HarnessError("recover takes none of the networks")


def back_up(dice):
    time.sleep(dice.uniform(1, 4))
    file, least = cluster.folder / f"backup-{next(numbers)}", {source: len(ids) for source, ids in history.items()}
    ran = cluster.cli("backup", file, timeout=200)
    counts["backups" if ran.returncode == 0 else "failed backups"] += 1
    ran.returncode or backups.append((file, least))


def ask(source, *request):
    return cluster.once(f"source:{source}", *request, timeout=3)


def learn(source):
    """Settles the outcome of the source's last write."""
    status, latest = ask(source, "GET", f"/v1/sources/{source}/producers/p")
    if status == 200:
        ids, id = history[source], int(latest["checkpoint"])
        ids += [id] * (latest["seq"] == len(ids) + 1)
        expect(
            "B2",
            (latest["seq"], latest["position"], id) == (len(ids), len(ids), ids and ids[-1]),
            lambda: f"{source} has taken {len(ids)}, and says {latest}",
        )


def writer(source):
    def write(dice):
        time.sleep(dice.expovariate(12))
        ids, id, relation, other = history[source], dice.getrandbits(60), dice.choice(RELATIONS), dice.choice(SOURCES)
        changes = {"insert": {relation: [[f"{source}.{relation}", len(ids) + 1, id]]}}
        if older := [row for each in ids[-30:-10] for row in sent[each]["insert"].get(relation, [])]:
            changes["delete"] = {relation: older}
        if other != source and history[other] and dice.random() < 0.3:
            changes["follows"] = {other: len(history[other])}
        sent[id] = changes
        status, reply = ask(
            source,
            "POST",
            f"/v1/sources/{source}/transactions",
            changes | {"producer": "p", "seq": len(ids) + 1, "checkpoint": str(id), "consecutive": True},
        )
        if status == 200:
            expect("W1", reply == {"position": len(ids) + 1, "history": ANY}, (source, len(ids) + 1, reply))
            ids.append(id)
            counts["writes"] += 1
        elif status == 409:
            learn(source)
        else:
            expect("W3", status in (None, 400, 404, 503), (source, status, reply))
            time.sleep(0.4 * (status == 404))
        if status == 200 and dice.random() < 0.1:
            status, page = ask(
                source, "GET", f"/v1/sources/{source}/transactions?after={max(0, len(ids) - 30)}&limit=25"
            )
            if status == 200 and page:
                entries.extend(
                    (source, entry)
                    for entry in (map(json.loads, page.splitlines()) if isinstance(page, str) else [page])
                )

    return write


class Reader:
    """Goes on from its cursor, and takes a snapshot if that is refused."""

    def __init__(self, tenant):
        self.tenant, self.cursor, self.answers, self.last, self.era = tenant, None, None, None, 0
        for name, text in QUERIES.items():
            cluster.register(tenant, name, text)

    def watch(self, dice):
        time.sleep(0.1)
        target, end = (
            f"/v1/watch?progress_ms=200&queries={','.join(QUERIES)}" + (f"&after={self.cursor}" if self.cursor else ""),
            time.time() + dice.uniform(0.2, 3),
        )
        with (
            suppress(OSError, http.client.HTTPException),
            cluster.send(f"tenant:{self.tenant}", "GET", target, timeout=4) as response,
        ):
            expect("I4b", response.status in (200, 410, 503), lambda: (response.status, response.read()))
            if response.status == 410:
                expect(
                    "Q14",
                    self.era < put_back_in or time.time() - self.at > 8,
                    f"{self.tenant} has lost a cursor that it got {time.time() - self.at:.1f} s ago, in era {self.era}",
                )
                self.cursor = None
            for kind, cursor, event in events(response) if response.status == 200 else ():
                if kind == "error":
                    return expect("I4b", event["code"] == "cursor_gone", event)
                if cursor:
                    self.take(kind, cursor, event)
                if time.time() > end:
                    break

    def take(self, kind, cursor, event):
        expect("Q13", (kind == "snapshot") == (self.cursor is None), kind)
        if kind == "snapshot":
            self.answers = dict.fromkeys(QUERIES, frozenset())
        else:
            expect(
                "B7",
                event["cut"] > self.last["cut"]
                and all(event["positions"].get(s, n) >= n for s, n in self.last["positions"].items()),
                (self.last, event),
            )
        for name, change in event["changes"].items():
            gone, come = (set(map(tuple, change[side])) for side in ("delete", "insert"))
            expect("Q6", gone <= self.answers[name] and not come & self.answers[name], change)
            self.answers = self.answers | {name: self.answers[name] - gone | come}
        self.cursor, self.last, self.era, self.at = (
            cursor,
            event,
            era,
            datetime.fromisoformat(event["time"]).timestamp(),
        )
        served.append((f"cut {event['cut']} of era {era}", event["positions"], self.answers))


def judge():
    states = {source: [frozenset()] for source in SOURCES}
    for source, ids in history.items():
        for id in ids[bool(SABOTAGE) :] + ids[: bool(SABOTAGE)]:
            gone, come = (
                {tuple(row) for rows in sent[id].get(side, {}).values() for row in rows}
                for side in ("delete", "insert")
            )
            states[source].append(states[source][-1] - gone | come)
    for where, positions, answers in served:
        counts["events"] += 1
        shape = {origin for origin, _, _ in answers["shape"]}
        sources = {origin.split(".")[0] for origin in shape}
        if expect(
            "Q8", shape and all(positions.get(s, 1 << 60) < len(states[s]) for s in sources), (where, positions, shape)
        ):
            wanted = {row for source in sources for row in states[source][positions[source]] if row[0] in shape}
            expect(
                "I2",
                answers["direct"] == answers["copied"] == wanted,
                lambda: (where, positions, answers["direct"] ^ wanted, answers["copied"] ^ wanted),
            )
            follows = [
                each
                for source in sources
                for id in history[source][: positions[source]][-20:]
                for each in sent[id].get("follows", {}).items()
            ]
            expect(
                "W6",
                all(positions[other] >= n for other, n in follows if other in sources),
                (where, positions, follows),
            )
    for source, entry in entries:
        changes = sent[history[source][entry["position"] - 1]]
        expect(
            "W11",
            all((entry.get(key) or None) == changes.get(key) for key in ("insert", "delete", "follows")),
            (source, entry, changes),
        )


def everything_in(restored, least, where):
    """With every relation applied, the answers must have these positions."""
    is_applied = wait_for(lambda: apply(restored, EVERYTHING, "--timeout", "60s").returncode == 0, 60)
    if expect("R6", is_applied, lambda: (where, apply(restored, EVERYTHING, "--timeout", "60s").stderr)):
        at_least = ",".join(f"{source}:{n}" for source, n in least.items() if n) or "a:0"
        status, reply = restored.call("tenant:t0", "GET", f"/v1/queries/direct/answer?at_least={at_least}", patience=30)
        if expect(
            "B2",
            status == 200,
            lambda: (
                where,
                least,
                reply,
                restored.call("tenant:t0", "GET", "/v1/queries/direct/answer")[1]["positions"],
            ),
        ):
            rows = set(map(tuple, reply["rows"]))
            served.append(
                (
                    where,
                    reply["positions"],
                    {"direct": rows, "copied": rows, "shape": [(f"{s}.{r}", 0, 0) for s in SOURCES for r in RELATIONS]},
                )
            )


def be_patient():
    if os.environ.get("PATIENT"):
        cluster.settle()
        time.sleep(4)


def is_whole():
    found = [
        line
        for line in str(cluster.once("operator", "GET", "/metrics", timeout=3)[1]).splitlines()
        if line.startswith("cutwater_logs_catching_up{")
    ]
    return len(found) == len(cluster.nodes("log")) and not any(float(line.split()[-1]) for line in found)


dice, put_back_in, FIRST = random.Random(SEED), 0, files({"a": ["r0"], "b": ["r1"]}, "network")
os.environ["KEEP"] = "1"
with Hosts(FIRST, *FLAGS) as cluster:
    wait_for(lambda: len({node["host"] for node in cluster.nodes()}) == 3, 60)
    registry, readers = (
        [node for node in cluster.nodes("log") if not node["sources"]],
        [Reader(f"t{n}") for n in range(3)],
    )
    for era in range(ERAS):
        with Loops(*map(writer, SOURCES), *(reader.watch for reader in readers), salt=era):
            be_patient()
            with Loops(revise, back_up, back_up, salt=era), Loops(*[cluster.fault] * dice.randint(0, 1), salt=era):
                time.sleep(dice.uniform(3, 9))
            cluster.settle()
            began, had = time.time(), counts["writes"]

            def is_live():
                return counts["writes"] > had and all(reader.cursor and reader.at > began for reader in readers)

            expect(
                "I1d", wait_for(is_live, 90), lambda: f"era {era} stands still: {cluster.cli('status').stdout[-700:]}"
            )
            expect("I5a", wait_for(is_whole, 90), f"in era {era} some replica does not catch up")
            cluster.crash()
        print(f"{time.strftime('%T')} era {era} is over", flush=True)
        if problems:
            break
        for node in registry:
            shutil.copytree(node["dir"], cluster.folder / f"copy-{era}" / node["name"])
        if era > put_back_in and dice.random() < 0.75:
            put_back_in, copy = era + 1, cluster.folder / f"copy-{dice.randrange(max(put_back_in, era - 3), era)}"
            print("putting back", copy.name, flush=True)
            counts["put-backs"] += 1
            for node in registry:
                shutil.rmtree(node["dir"])
                shutil.copytree(copy / node["name"], node["dir"])
            launch(cluster)
            recover_the_latest_network()
            restore(cluster, *cluster.flags, hosts=3)
        for host in dice.sample([1, 2, 3], 3) if not cluster.ups else []:
            cluster.launch(host)
            time.sleep(dice.choice([0, 0, 1]))
    if not problems:
        be_patient()
        everything_in(cluster, {source: len(ids) for source, ids in history.items()}, "the end")
        for source in SOURCES:
            learn(source)
        cluster.crash()
        os.environ["KEEP"] = ""
        for file, least in dice.sample(backups, min(8, len(backups))):
            restored = Cluster(FIRST, port=PORT + 1000)
            subprocess.run([BINARY, "restore", file, "--data", restored.data()], check=True, capture_output=True)
            with restored:
                everything_in(restored, least, f"a restore of {file.name}")
        judge()
    expect("I6d", not any("panicked" in cluster.log(host) for host in (1, 2, 3)), "a node has panicked")
    os.environ["KEEP"] = "1" * bool(problems)
verdict()
