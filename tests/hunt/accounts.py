#!/usr/bin/env python3
"""accounts.py BINARY PORT SEED SECONDS [WORD…]: rival writers, a large program and idle logs, under faults.

Every event must equal a model at its positions. Each word adds a part:

    scopes     pollers reload one account by a scoped `clear`, also in parts, and read its rows back
    tenants    tenants write their own rows, and try those of others
    json       the documents are JSON, which the rules read
    images     some copy must have started from an image
    revisions  the program's rules and inputs change
    servers    log servers are added and removed
    archive    two archivers fail too. In the end all hosts are deleted, and the archive is held to the record

It needs nft. With `SABOTAGE=1` the model misses a write, and it must fail.
"""

import http.client
import json
import os
import shutil
import signal
import sys
import time
from contextlib import closing, suppress
from datetime import datetime
from functools import cache
from itertools import count, zip_longest
from typing import Any, NamedTuple

from harness import events, wait_for
from harness.command import start
from rig import SABOTAGE, SEED, Hosts, Loops, counts, expect, paused, verdict

SECONDS, WORDS = float(sys.argv[4]), set(sys.argv[5:])
TENANTS, ACCOUNTS, NODES = ["a", "ab", "b"], ["", "x", "x\0", "xy", "é"], 6
BALLAST, IDLE = 200_000, [f"idle{n}" for n in range(16)]
"""So many rows of `weight` give the program an image, and so many sources let an event leave positions out."""
BALLAST_SUMS = [sum(range(node, BALLAST, NODES)) for node in range(NODES)]
DOCUMENT = "json" if "json" in WORDS else "number"
TARGET = 'to_decimal(json_each(d, "/to"), 0)' if "json" in WORDS else "d"


class Design(NamedTuple):
    """What a revision may change. Each leaves some relations as they are, which it may take from an image."""

    factor: int = 1
    offset: int = 0
    is_transitive: bool = True
    first_mark: int = 0
    """Every other idle source feeds `mark`, and the rest `ban`. So this changes no rule."""

    def sources(self, relation: str) -> list[str]:
        return IDLE[(self.first_mark + (relation == "ban")) % 2 :: 2]

    def files(self, name: str) -> dict[str, str]:
        marks, bans = ([f"{source}.mark" for source in self.sources(relation)] for relation in ("mark", "ban"))
        rules = f""".input link, weight, mark, ban .output cost
            .decl edge, reach(t: symbol, a: number, b: number) .decl cost(t: symbol, a: number, b: number, sum: number)
            .decl scaled, total(node: number, w: number) .decl ban(node: number)
            edge(t, a, {TARGET}) :- link(t, _, a, d).
            reach(t, a, b) :- edge(t, a, b), !mark(b).
            {"reach(t, a, c) :- reach(t, a, b), edge(t, b, c), !mark(c)." * self.is_transitive}
            scaled(n, {self.factor} * w) :- weight(n, w).
            total(n, s) :- n = range(0, {NODES}), s = sum w : {{ scaled(n, w) }}.
            cost(t, a, b, s + {self.offset}) :- reach(t, a, b), total(b, s), !ban(a)."""
        network = f"""{SOURCES}views.cost = {{ from = "p.cost", tenant_column = "t" }}
            [programs.p]
            rules = ["cloud.dl", "weights.dl", "marks.dl", "{name}.dl"]
            inputs = {{ link = "cloud.link", weight = "weights.weight", mark = {marks}, ban = {bans} }}"""
        return {f"{name}.dl": rules, f"{name}.toml": network}


SOURCES = 'sources.cloud.schema = "cloud.dl"\nsources.weights.schema = "weights.dl"\n'
SOURCES += 'sources.cloud.tenant_column = "t"\n' * ("tenants" in WORDS)
SOURCES += "".join(f'sources.{name}.schema = "marks.dl"\n' for name in IDLE)
FILES = Design().files("network") | {
    "cloud.dl": f".decl link(t: symbol, account: symbol, node: number, d: {DOCUMENT})",
    "weights.dl": ".decl weight(node: number, w: number)",
    "marks.dl": ".decl mark(node: number)",
}
QUERY = ".decl q(a: number, b: number, s: number) .output q q(a, b, s) :- cost(_, a, b, s)."
RELATIONS = {"cloud": "link", "weights": "weight"} | dict.fromkeys(IDLE, "mark")

Rows = frozenset[tuple[Any, ...]]
Document = dict[str, Any]
logs: dict[str, dict[int, Document]] = {source: {} for source in RELATIONS}
"""Each acknowledged transaction, by its position."""
acknowledged, designs = dict.fromkeys(RELATIONS, 0), {1: Design()}
answers: list[tuple[str, dict[str, int], Document]] = []
listings: list[tuple[list[Any], int, Document]] = []


def frozen(row: list[Any]) -> tuple[Any, ...]:
    return tuple(tuple(it["to"]) if isinstance(it, dict) else it for it in row)


def step(rows: Rows, transaction: Document, relation: str) -> Rows:
    for scope in (tuple(it["where"].values()) for it in transaction.get("clear", ())):
        rows = frozenset(row for row in rows if row[: len(scope)] != scope)
    gone, come = ({frozen(row) for row in transaction.get(side, {}).get(relation, ())} for side in ("delete", "insert"))
    return rows - gone | come


@cache
def states(source: str) -> list[Rows]:
    """Its rows at each position, but for the ballast. Only once all writers have ended."""
    log, found = logs[source], [frozenset[tuple[Any, ...]]()]
    expect("W1", sorted(log) == list(range(1, len(log) + 1)), f"{source} has taken a write that was refused")
    for position in sorted(log):
        is_lost = SABOTAGE and source == "weights" and position % 20 == 19
        found.append(found[-1] if is_lost else step(found[-1], log[position], RELATIONS[source]))
    return found


def model(tenant: str, design: Design, positions: dict[str, int]) -> set[tuple[int, ...]]:
    at = {source: states(source)[positions[source]] for source in RELATIONS}
    marks, bans = ({node for source in design.sources(it) for (node,) in at[source]} for it in ("mark", "ban"))
    links = [(a, d if "json" in WORDS else [d]) for t, _, a, d in at["cloud"] if t == tenant]
    edges = {(a, b) for a, targets in links for b in targets if b not in marks}
    reach = set(edges)
    while design.is_transitive and (more := {(a, d) for a, b in reach for c, d in edges if b == c} - reach):
        reach |= more
    totals = [total + sum(w for node, w in at["weights"] if node == n) for n, total in enumerate(BALLAST_SUMS)]
    return {(a, b, design.factor * totals[b] + design.offset) for a, b in reach if a not in bans}


class Writer:
    """A producer. All tenants give theirs one name, which is each one's own."""

    def __init__(self, who: str, source: str, producer: str = "p") -> None:
        self.who, self.source, self.producer, self.seqs = who, source, producer, count(1)
        self.path = f"/v1/sources/{source}/transactions"

    def send(self, transaction: Document, modelled: Document | None = None) -> None:
        body = transaction | {"producer": self.producer, "seq": next(self.seqs)}
        status, reply = cluster.call(
            self.who, "POST", self.path, body, patience=300, timeout=20 if modelled == {} else 2
        )
        if expect("W1", status == 200 and reply["position"] not in logs[self.source], (self.who, status, reply)):
            logs[self.source][reply["position"]] = transaction if modelled is None else modelled

    def note_acknowledged(self) -> None:
        """Only a source with one writer has no write behind another's parts."""
        acknowledged[self.source] = len(logs[self.source])

    def links(self, dice: Any, tenant: str, account: str, most: int) -> list[list[Any]]:
        def document() -> Any:
            node = dice.randrange(NODES)
            return dict(dice.sample([("to", [node]), ("é", None)], 2)) if "json" in WORDS else node

        return [[tenant, account, dice.randrange(NODES), document()] for _ in range(dice.randint(0, most))]

    def change(self, dice: Any) -> None:
        time.sleep(dice.uniform(0, 0.2))
        is_tenant = self.who.startswith("tenant:")
        tenant, account = self.who.partition(":")[2] if is_tenant else dice.choice(TENANTS), dice.choice(ACCOUNTS)
        parts: list[Document] = [{"insert": {"link": self.links(dice, tenant, account, 2)}}]
        if "scopes" in WORDS and dice.random() < 0.6:
            where = dict([("t", tenant), ("account", account), ("node", dice.randrange(NODES))][: dice.randint(1, 3)])
            parts[0]["clear"] = [{"relation": "link", "where": where}]
        else:
            parts[0]["delete"] = {"link": self.links(dice, tenant, account, 120)}
        if not is_tenant and dice.random() < 0.1:
            parts = [parts[0] | {"continued": True}, {"insert": {"link": self.links(dice, tenant, account, 2)}}]
        for part in parts:
            self.send(part)

    def trespass(self, dice: Any) -> None:
        """Whatever it is answered, no such write may be logged."""
        time.sleep(dice.uniform(0, 0.5))
        own = self.who.partition(":")[2]
        other = dice.choice([tenant for tenant in TENANTS if tenant != own])
        rows = [*self.links(dice, own, "x", 1), [other, "x", 0, {"to": [0]} if "json" in WORDS else 0]]
        attempts: list[Document] = [{"insert": {"link": rows}}, {"delete": {"link": rows}}, {"clear": ["link"]}]
        attempts += [{"clear": [{"relation": "link", "where": {"t": other}}]}, {"continued": True}]
        body = dice.choice(attempts) | {"producer": "trespasser", "seq": time.time_ns()}
        status, reply = cluster.once(self.who, "POST", self.path, body, timeout=2)
        expect("W31", status in (403, 503, None), (status, reply))
        status, reply = cluster.once(self.who, "GET", f"/v1/sources/cloud/relations/link?t={other}", timeout=2)
        expect("W31", status in (403, 503, None), (status, reply))

    def list_rows(self, dice: Any) -> None:
        time.sleep(dice.uniform(0, 0.2))
        tenant = self.who.partition(":")[2] if self.who.startswith("tenant:") else dice.choice(TENANTS)
        scope, least = [tenant, dice.choice(["x", "xy"])][: dice.randint(1, 2)], max(logs["cloud"].copy(), default=0)
        where = "&".join(f"{column}={value}" for column, value in zip(["t", "account"], scope, strict=False))
        status, reply = cluster.once(self.who, "GET", f"/v1/sources/cloud/relations/link?{where}", timeout=4)
        if expect("I4b", status in (200, 503, None), (where, status, reply)) and status == 200:
            listings.append((scope, least, reply))

    def weigh(self, dice: Any) -> None:
        time.sleep(dice.uniform(0, 0.3))
        gone, come = ([[dice.randrange(NODES), -dice.randint(1, 5)] for _ in range(n)] for n in (3, 1))
        self.send({"delete": {"weight": gone}, "insert": {"weight": come}})
        self.note_acknowledged()

    def mark(self, dice: Any) -> None:
        """Its log has fallen asleep by then."""
        time.sleep(dice.uniform(0, 15))
        self.send(
            {"delete": {"mark": [[n] for n in range(NODES)]}, "insert": {"mark": [[dice.randrange(len(IDLE) * NODES)]]}}
        )
        self.note_acknowledged()


class Reader:
    """It asks only for the positions that have moved, and keeps each event with the whole vector and its answer."""

    def __init__(self, tenant: str) -> None:
        self.tenant, self.cursor = tenant, ""
        self.record: list[Document] = []

    def read(self, dice: Any) -> None:
        time.sleep(0.1)
        target = "/v1/watch?queries=q&progress_ms=200" + f"&after={self.cursor}" * bool(self.cursor)
        until, last, accept = time.time() + dice.uniform(1, 10), {}, "text/event-stream; positions=moved"
        with (
            suppress(OSError, http.client.HTTPException),
            closing(cluster.send(f"tenant:{self.tenant}", "GET", target, timeout=7, accept=accept)) as reply,
        ):
            expect("Q14", reply.status in (200, 503), lambda: reply.read())
            for kind, cursor, event in events(reply) if reply.status == 200 else ():
                if cursor:
                    expect("Q13", (kind == "snapshot") == (not self.cursor), event)
                    expect("Q42", last or not event.get("moved"), event)
                    counts["moved"] += bool(event.get("moved"))
                    last = (last if event.get("moved") else {}) | event["positions"]
                    self.record.append(event | {"positions": last})
                    self.cursor = cursor
                if time.time() > until:
                    break

    def ask(self, dice: Any) -> None:
        time.sleep(dice.uniform(0, 0.2))
        least = dict(acknowledged)
        status, reply = cluster.once(f"tenant:{self.tenant}", "GET", "/v1/queries/q/answer", timeout=5)
        if expect("I4b", status in (200, 503, None), (status, reply)) and status == 200:
            answers.append((self.tenant, least, reply))

    def has_all(self) -> bool:
        return bool(self.record) and all(self.record[-1]["positions"][it] == len(logs[it]) for it in RELATIONS)

    def judge(self) -> None:
        rows: set[tuple[int, ...]] = set()
        for last, event in zip([None, *self.record], self.record, strict=False):
            expect("Q5", not last or last["cut"] < event["cut"], (last, event))
            expect("I3a", not last or all(n >= last["positions"][it] for it, n in event["positions"].items()), event)
            for change in event["changes"].values():
                gone, come = (set(map(tuple, change[side])) for side in ("delete", "insert"))
                expect("Q6", gone <= rows and not come & rows, event)
                rows = rows - gone | come
            judge_answer("I2", self.tenant, event | {"rows": rows})


def judge_answer(promise: str, tenant: str, answer: Document) -> None:
    wanted = model(tenant, designs[answer["revision"]], answer["positions"])
    expect(promise, set(map(tuple, answer["rows"])) == wanted, (tenant, answer, wanted))
    expect("W10", not logs["cloud"].get(answer["positions"]["cloud"], {}).get("continued"), answer)


def revise(dice: Any) -> None:
    time.sleep(dice.uniform(4, 12))
    last, field = designs[max(designs)], dice.choice(Design._fields)
    design = last._replace(**{field: 3 - last.factor if field == "factor" else 1 - getattr(last, field)})
    cluster.define(design.files("next"))
    # It is sent again until it is in force, so that each revision's network is known.
    while (ran := cluster.cli("apply", cluster.folder / "next.toml", timeout=400)).returncode:
        time.sleep(1)
    designs[json.loads(ran.stdout)["revision"]] = design
    counts["revisions"] += 1


def scale(dice: Any) -> None:
    time.sleep(dice.uniform(2, 10))
    ran = cluster.cli("scale", "--log-servers", dice.choice([3, 6, 9]), timeout=600)
    counts[f"scale exits with {ran.returncode}"] += 1
    counts["scalings"] += ran.returncode == 0


def disturb_programs(dice: Any) -> None:
    """Has readers take the rows of a standby that has just started, perhaps from an image, or from its twin's files."""
    time.sleep(dice.uniform(4, 10))
    with cluster.restarting, suppress(ProcessLookupError, StopIteration, KeyError, TypeError, ValueError):
        first, *_, standby = sorted(cluster.nodes("program"), key=lambda node: node["name"][-1])
        with paused(standby["pid"]):
            if dice.random() < 0.3:
                shutil.rmtree(standby["dir"], ignore_errors=True)
            cluster.signal(standby["name"])
        with paused(first["pid"]):
            time.sleep(dice.uniform(2, 5))
    status, metrics = cluster.once("operator", "GET", "/metrics", timeout=3)
    restored = [it for it in str(metrics).splitlines() if it.startswith("cutwater_images_restored_total")]
    counts["starts from an image"] += any(it.endswith(" 1") for it in restored)


class Archiver:
    def __init__(self) -> None:
        self.command = self.start()

    def start(self) -> Any:
        return start(cluster, "archive", "--to", cluster.folder / "archive", CUTWATER_URL=",".join(cluster.urls()))

    def disturb(self, dice: Any) -> None:
        time.sleep(dice.uniform(2, 10))
        expect("A1", not self.command.has_ended(), lambda: self.command.said()[-800:])
        with paused(self.command.process.pid):
            time.sleep(dice.choice([0, 1, 8]))
        if dice.randrange(2) or self.command.has_ended():
            self.command.signal(signal.SIGKILL)
            self.command.process.wait()
            self.command.output.unlink()
            self.command = self.start()

    def stop(self) -> None:
        self.command.signal(signal.SIGTERM)
        expect("A1", self.command.process.wait(120) == 0, lambda: self.command.said()[-800:])
        self.command.output.unlink()


def from_archive(*words: object) -> list[Document]:
    ran = cluster.cli(*words, "--archive", cluster.folder / "archive", timeout=600)
    return list(map(json.loads, ran.stdout.splitlines())) if expect("A2", not ran.returncode, ran.stderr) else []


def judge_archive(since: str) -> None:
    """Its diffs are those that the readers had, and a restore gives the rows and the producers of its cut."""
    for reader in readers:
        shown = from_archive("changes", "q", "--tenant", reader.tenant, "--from", since)
        snapshot, *later = reader.record
        shown = [it for it in shown if it["cut"] > snapshot["cut"]]
        live = [it for it in later if it["time"] > since and any(it["changes"].values())]
        own, theirs = ([summary(event) for event in it] for it in (live, shown))
        expect("A3", own == theirs, [pair for pair in zip_longest(own, theirs) if pair[0] != pair[1]][:1])
        counts["archived diffs"] += len(theirs)
    middle = [it for it in readers[0].record if it["time"] > since]
    for event in middle[len(middle) // 2], None:
        cluster.crash()
        at = ["--at", event["time"]] if event else []
        for host in 1, 2, 3:
            shutil.rmtree(cluster.data(host))
            printed = from_archive("restore", "--data", cluster.data(host), *at, *["--as-copy"] * bool(event))
            expect("A4", not event or printed[0]["cut"] == event["cut"], (printed, event))
        cluster.start()
        wanted = event["positions"] if event else {source: len(log) for source, log in logs.items()}
        for tenant in TENANTS:
            answer = cluster.ok(f"tenant:{tenant}", "GET", "/v1/queries/q/answer", patience=120)
            expect("A4", answer["positions"] == wanted, (answer["positions"], wanted))
            judge_answer("A4", tenant, answer)
    for writer in writers:
        status, latest = cluster.call(writer.who, "GET", f"/v1/sources/{writer.source}/producers/{writer.producer}")
        expect("A4", (latest["seq"] if status == 200 else 0) == next(writer.seqs) - 1, (writer.who, status, latest))


def summary(event: Document) -> tuple[Any, ...]:
    change = event["changes"]["q"]
    return (
        event["cut"],
        datetime.fromisoformat(event["time"]),
        event["positions"],
        *map(sorted, (change["delete"], change["insert"])),
    )


def first_archived_time() -> str:
    def status() -> Document:
        return dict(cluster.ok("operator", "GET", "/v1/status"))

    expect(
        "A1", wait_for(lambda: any(it["lag_ms"] < 3000 and it.get("time") for it in status().get("archives", ())), 120)
    )
    time.sleep(5)
    return str(status()["time"])


os.environ["CUTWATER_LOG"] = "warn,cutwater_program=info"
with Hosts(FILES, "--retention", "600s" if SEED % 2 == 0 else "90s") as cluster:
    weigher, readers = Writer("source:weights", "weights"), [Reader(tenant) for tenant in TENANTS]
    weigher.send({"insert": {"weight": [[w % NODES, w] for w in range(BALLAST)]}}, modelled={})
    weigher.note_acknowledged()
    for tenant in TENANTS:
        cluster.register(tenant, "q", QUERY)
    pollers = [Writer("source:cloud", "cloud", name) for name in "pq"]
    tenants = [Writer(f"tenant:{tenant}", "cloud") for tenant in TENANTS if "tenants" in WORDS]
    markers = [Writer(f"source:{source}", source) for source in IDLE]
    writers = [weigher, *pollers, *tenants, *markers]
    archivers = [Archiver(), Archiver()] if "archive" in WORDS else []
    since = first_archived_time() if archivers else ""
    traffic = [weigher.weigh, *(it.change for it in pollers + tenants), *(it.mark for it in markers)]
    traffic += [*(it.trespass for it in tenants), *(it.ask for it in readers)]
    traffic += [it.list_rows for it in pollers[:1] + tenants if "scopes" in WORDS]
    faults = [lambda dice: time.sleep(dice.uniform(0, 8)) or cluster.fault(dice), cluster.restart, disturb_programs]
    with Loops(*(reader.read for reader in readers)):
        with Loops(*traffic, *[scale] * ("servers" in WORDS), *[revise] * ("revisions" in WORDS)):
            with Loops(*faults, *(it.disturb for it in archivers)):
                time.sleep(SECONDS)
            cluster.settle()
        for reader in readers:
            expect("I1d", wait_for(reader.has_all, 120), (reader.tenant, reader.record[-1:]))
    for archiver in archivers:
        archiver.stop()
    for reader in readers:
        reader.judge()
    for tenant, least, answer in answers:
        expect("I11a", all(answer["positions"][source] >= n for source, n in least.items()), (least, answer))
        judge_answer("I2", tenant, answer)
    for scope, least, listing in listings:
        wanted = {row for row in states("cloud")[listing["position"]] if list(row[: len(scope)]) == scope}
        expect("W30", listing["position"] >= least, (least, listing))
        expect("W30", sorted(map(frozen, listing["rows"])) == sorted(wanted), (scope, listing, wanted))
    if archivers:
        judge_archive(since)
    expect("I6d", not any("panicked" in cluster.log(host) for host in (1, 2, 3)), "a node has panicked")
    expect("I5c", not any("differs from" in cluster.log(host) for host in (1, 2, 3)), "an image was wrong")
    for word, evidence in {"images": "starts from an image", "servers": "scalings", "scopes": "W30"}.items():
        expect("evidence", word not in WORDS or counts[evidence], f"there were no {evidence}")
    for name, words in {"adoptions": "adopts tables", "fetches": "has fetched the files"}.items():
        counts[name] = sum(cluster.log(host).count(words) for host in (1, 2, 3))
    expect("evidence", counts["moved"], "every event had all positions")
    cluster.keep_if_broken()
verdict()
