#!/usr/bin/env python3
"""resumes.py BINARY PORT SEED SECONDS [EARLIER]: readers that stay away for longer than the retention, under faults.

Each keeps rows, which must equal a model after every event. Meanwhile queries are replaced, large diffs are held,
tokens are revoked, and a source is removed while it is written. With EARLIER, the hosts begin on that version and are
killed under load. Odd seeds have a retention of 4 s. It needs nft. With `SABOTAGE=1` it must fail.
"""

import http.client
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from datetime import datetime
from itertools import count

from harness import events, wait_for
from rig import SABOTAGE, SEED, Hosts, Loops, counts, expect, verdict, without_suffixes
from script import BINARY

SECONDS, RETENTION = float(sys.argv[4]), 4 if SEED % 2 else 600
HOLD_ABOVE, TENANTS = 25, "ab"
BROKEN_OFF = (OSError, http.client.HTTPException)
RELATIONS = {"busy": "item", "quiet": "flag"}


def declared(*names):
    return "".join(f".decl {name}(t: symbol, n: number)\n" for name in names)


NETWORK = """sources.busy.schema = "item.dl"
    sources.quiet.schema = "flag.dl"
    sources.guarded.schema = "item.dl"
    programs.next = { rules = "next.dl", inputs.item = "busy.item" }
    views.item = { from = "busy.item", tenant_column = "t" }
    views.next = { from = "next.next", tenant_column = "t" }
    views.flag = { from = "quiet.flag", tenant_column = "t" }
    views.all = { from = "busy.item", public = true }
    """
FILES = {
    "network.toml": NETWORK + 'sources.spare.schema = "item.dl"',
    "without.toml": NETWORK,
    "item.dl": declared("item"),
    "flag.dl": declared("flag"),
    "next.dl": declared("item", "next") + ".input item .output next next(t, n + 1) :- item(t, n).",
}
BODIES = {"ends": "next(_, n), !item(_, n)", "items": "item(_, n)", "flags": "flag(_, n)"}
states = {source: [frozenset()] for source in RELATIONS}


def text(kind, edition=0):
    """Each answer has a row that names its text."""
    return f".decl q(n: number, edition: number) .output q q(-1, {edition}). q(n, {edition}) :- {BODIES[kind]}."


def model(tenant, kind, edition, positions):
    items, flags = ({n for t, n in states[s][positions.get(s, 0)] if t == tenant} for s in RELATIONS)
    numbers = {"ends": {n + 1 for n in items} - items, "items": items, "flags": flags}[kind]
    return {(n, edition) for n in numbers | {-1}}


def call(*request, **how):
    return cluster.call(*request, patience=300, timeout=8, **how)


def is_upgraded():
    return cluster.binary == BINARY


def is_old(event):
    return time.time() - datetime.fromisoformat(event["time"]).timestamp() > RETENTION


def is_provisional(event):
    """Whether it is a merged diff after which a snapshot must come."""
    return bool(event) and event["cursor"].endswith("provisional")


def toggle(source, rows):
    last, relation = states[source][-1], RELATIONS[source]
    states[source].append(last ^ rows)
    position = len(states[source]) - 1
    body = {"insert": {relation: list(rows - last)}, "delete": {relation: list(rows & last)}}
    body |= {"producer": "p", "seq": position}
    status, reply = call(f"source:{source}", "POST", f"/v1/sources/{source}/transactions", body)
    expect("W1", status == 200 and reply["position"] == position, reply)


def write_busy(dice):
    time.sleep(dice.uniform(0, 0.1))
    tenant = dice.choice(TENANTS)
    numbers = range(100, 100 + 2 * HOLD_ABOVE) if dice.random() < 0.01 else dice.sample(range(12), 2)
    toggle("busy", {(tenant, n) for n in numbers})


def write_quiet(dice):
    time.sleep(dice.uniform(0, 12))
    toggle("quiet", {(dice.choice(TENANTS), dice.randrange(4))})


class Reader:
    """It keeps only its rows and its last id. Its queries are its own, and are named for their kind."""

    def __init__(self, name, tenant, kinds, subscription=None):
        self.name, self.tenant, self.who = name, tenant, f"tenant:{tenant}"
        self.queries, self.path = [f"{name}.{kind}" for kind in kinds], None
        self.rows, self.last, self.last_change, self.acked, self.highest = defaultdict(set), None, None, None, 0
        self.attempted, self.confirmed, self.editions, self.released = 0, 0, {}, set()
        self.holds, self.released_to = bool(subscription), 0
        for query in self.queries:
            cluster.ok(self.who, "PUT", f"/v1/queries/{query}", text(query.partition(".")[2]))
        self.target, self.acks = f"/v1/watch?queries={','.join(self.queries)}&", ("/v1/acks", {"queries": self.queries})
        if subscription is not None:
            self.path = f"/v1/subscriptions/{name}"
            cluster.ok(self.who, "PUT", self.path, {"queries": self.queries} | subscription)
            self.target, self.acks = f"{self.path}/events?", (f"{self.path}/acks", {})

    def start(self, _):
        """The parameters of the next stream, and whether a `410` would break a promise."""
        if not self.last:
            return "", True
        # An id of 0.7.0 does not say since when nothing has changed.
        since = self.last_change if "~" in self.last["cursor"] else self.last
        is_kept = self.acked and since["cut"] <= self.acked["cut"] <= self.last["cut"]
        counts["expired ids that fall back"] += bool(is_kept and self.acked is not self.last and is_old(self.last))
        return f"&after={self.last['cursor']}", is_kept

    def has_lost_its_query(self):
        """A replacement ends watches, but no stream of a subscription."""
        return not self.path and self.attempted > (self.editions.get(self.last["cut"], 0) if self.last else 0)

    def read(self, dice):
        time.sleep(dice.uniform(5, 9) if dice.random() < 0.25 else 0.1)
        (after, is_kept), until, least = self.start(dice), time.time() + dice.uniform(0.3, 4), self.confirmed
        target, notice = f"{self.target}progress_ms=200{after}", None
        with suppress(*BROKEN_OFF), closing(cluster.send(self.who, "GET", target, timeout=7)) as reply:
            if reply.status not in (200, 503):
                has_expired = reply.status == 410 and (self.has_lost_its_query() or not is_kept and is_old(self.last))
                expect("Q28", has_expired, (target, reply.status, reply.read(), self.last, self.acked))
                self.last = None
            for kind, cursor, event in events(reply) if reply.status == 200 else ():
                if cursor:
                    self.apply(event | {"event": kind, "cursor": cursor}, target, 0 if after else least)
                elif kind == "waiting":
                    expect("U10", self.holds and event["code"] == "held" and event["rows"] > HOLD_ABOVE, event)
                    notice = event
                elif kind == "error" and event["code"] == "cursor_gone":
                    is_due = self.has_lost_its_query() or self.last is not self.acked and is_old(self.last)
                    expect("Q28", is_due, (target, event, self.last))
                    self.last = None
                elif kind == "error":
                    expect("I4b", event["code"] == "unavailable" or self.has_lost_its_query(), (target, event))
                    counts[f"error {event['code']}"] += 1
                if notice or time.time() > until or is_provisional(self.last) and dice.randrange(2):
                    break
        if self.last and (self.holds or dice.random() < 0.6):
            self.acknowledge(dice.choice([self.last, self.last_change]))
        if notice and is_upgraded():
            self.decide(notice, dice)

    def apply(self, event, target, least):
        where, is_snapshot = (target, event, "after", self.last), event["event"] == "snapshot"
        is_again, is_due = not is_snapshot and self.last["cut"] < self.highest, is_provisional(self.last)
        counts["merged" if event.get("merged") else event["event"]] += 1
        counts["provisional"] += is_provisional(event)
        expect("Q5", not self.last or self.last["cut"] < event["cut"] + is_due, where)
        expect("Q13", is_snapshot or self.last and not is_due, where)
        expect("Q13", not is_snapshot or not self.last or is_due or self.holds or "replay=true" in target, where)
        expect("Q14", not event.get("merged") or is_old(self.last), where)
        expect("U1b", set(event.get("added", ())) == set(event.get("removed", ())), where)
        if self.holds and not is_snapshot:
            size = sum(len(rows) for change in event["changes"].values() for rows in change.values())
            # A release also covers what its reader has had before that diff, which a replay may merge.
            was_had = event.get("merged") and event["cut"] <= max(self.highest, self.released_to)
            expect("U10", size <= HOLD_ABOVE or was_had or without_suffixes(event["cursor"]) in self.released, where)
        for query in self.queries if is_snapshot else event.get("removed", ()):
            self.rows[query] = set()
        for query, change in event["changes"].items():
            gone, come = (set(map(tuple, change[side])) for side in ("delete", "insert"))
            expect("Q6", is_again or gone <= self.rows[query] and not come & self.rows[query], where)
            self.rows[query] = self.rows[query] - gone | come
        self.last = event
        if event["event"] != "progress":
            self.last_change = event
        if is_provisional(event):
            self.highest = max(self.highest, event["cut"])
        elif is_snapshot or event["cut"] >= self.highest:
            self.highest = max(self.highest, event["cut"])
            self.judge_rows("U16" if is_again or is_snapshot and "after=" in target else "I2", least, where)

    def judge_rows(self, promise, least, where):
        editions = [max((edition for _, edition in self.rows[query]), default=0) for query in self.queries]
        for query, edition in zip(self.queries, editions, strict=True):
            wanted = model(self.tenant, query.partition(".")[2], edition, self.last["positions"])
            expect(promise, self.rows[query] == wanted, (query, self.rows[query] ^ wanted, where))
        is_agreed = self.editions.setdefault(self.last["cut"], editions[0]) == editions[0]
        expect("U1b", is_agreed and least <= editions[0] <= self.attempted, (editions, least, where))

    def acknowledge(self, event):
        if self.send_acknowledgement(event) and (not self.acked or self.acked["cut"] < event["cut"]):
            self.acked = event

    def send_acknowledgement(self, event):
        status, reply = call(self.who, "POST", self.acks[0], self.acks[1] | {"cursor": event["cursor"]})
        may_expire = is_old(event) and not (self.acked and self.acked["cut"] == event["cut"])
        is_due = status == 204 or status == 410 and (may_expire or self.has_lost_its_query())
        expect("Q15", is_due, (self.name, status, reply, event, self.acked))
        return status == 204

    def decide(self, notice, dice):
        """Releases a held diff or orders a snapshot, at once or after the retention."""
        time.sleep(dice.choice([0, 0, 6]))
        if dice.random() < 0.25:
            status, reply = call(self.who, "POST", f"{self.path}/resnapshot")
            expect("U17", status == 204, reply)
        else:
            self.released.add(notice["cursor"])
            self.released_to = max(self.released_to, notice["since_cut"])
            status, reply = call(self.who, "POST", f"{self.path}/release", {k: notice[k] for k in ("after", "cursor")})
            expect("U10", status == 204, (reply, notice))
            counts["releases"] += 1

    def replace(self, dice):
        """Gives its first query another text, or one that is refused."""
        time.sleep(dice.uniform(0, 6))
        path, is_wrong = f"/v1/queries/{self.queries[0]}", dice.random() < 0.2
        version = call(self.who, "GET", f"{path}/version")[1]["version"]
        self.attempted += not is_wrong
        rules = text(self.queries[0].partition(".")[2], self.attempted) + " q(n, 0) :- nothing(n)." * is_wrong
        status, reply = call(self.who, "PUT", f"{path}?replace=true&version={version}", rules)
        expect("U1b", status == (400 if is_wrong else 200), (status, reply))
        counts["replacements"] += 1
        self.confirmed = self.attempted

    def ask(self, dice):
        """A query that is being replaced has an answer at every moment, by a text that was not yet superseded."""
        time.sleep(dice.uniform(0, 0.05))
        query, least = self.queries[0], self.confirmed
        status, reply = cluster.once(self.who, "GET", f"/v1/queries/{query}/answer", timeout=4)
        if expect("U1b", status in (200, 503, None), (status, reply)) and status == 200:
            edition = reply["rows"][0][1]
            wanted = model(self.tenant, query.partition(".")[2], edition, reply["positions"])
            expect("U1b", edition >= least and set(map(tuple, reply["rows"])) == wanted, (least, reply))

    def has_all(self):
        last = self.last
        has_writes = last and all(n == len(states[source]) - 1 for source, n in last["positions"].items())
        return has_writes and self.editions.get(last["cut"]) == self.confirmed


class Replayer(Reader):
    """It often loses its last id, but not its rows, and goes on from the acknowledged cursor."""

    is_replaying = False

    def start(self, dice):
        if self.acked and is_upgraded() and (not self.last or dice.random() < 0.5):
            self.last = self.last_change = self.acked
            self.is_replaying = True
            counts["replays"] += 1
            return f"&after=acked&replay={'false' if SABOTAGE else 'true'}", True
        after, is_kept = super().start(dice)
        return after + "&replay=true" * bool(after and self.is_replaying), is_kept

    def acknowledge(self, event):
        if not self.acked or event["cut"] % 3 == 0:
            super().acknowledge(event)


class BareReplayer(Replayer):
    """It reads a subscription as one of 0.7.0 would, and does not say that it is ahead of `acked`."""

    def start(self, dice):
        after, is_kept = super().start(dice)
        return after.removesuffix("&replay=true"), is_kept

    def acknowledge(self, event):
        if is_provisional(event):
            self.send_acknowledgement(event)
        else:
            super().acknowledge(event)


subjects = count()


def revoke_reader(dice):
    """Its stream must carry no write that was sent after `revoke` had returned."""
    who, seen = f"tenant:r{next(subjects)}", [0]
    token = cluster.token(who, **dice.choice([{"cutwater_generation": 0}, {"iat": int(time.time()) - 1}]))
    call(who, "PUT", "/v1/queries/all", declared("q") + ".output q q(t, n) :- all(t, n).", token=token)

    def follow():
        target = "/v1/watch?queries=all&stale=ok"
        with suppress(*BROKEN_OFF), closing(cluster.send(who, "GET", target, timeout=20, token=token)) as reply:
            for _, cursor, event in events(reply) if reply.status == 200 else ():
                seen.extend([event["positions"]["busy"]] if cursor else [])

    with ThreadPoolExecutor() as pool:
        for _ in range(3):
            pool.submit(follow)
        time.sleep(dice.uniform(0, 1))
        expect("S16", call("operator", "POST", "/v1/revocations", {"subject": who})[0] == 204)
        sent = len(states["busy"]) - 1
        for _ in range(10):
            status, reply = cluster.once(who, "DELETE", "/v1/queries/all", timeout=1, token=token)
            expect("S16", status in (401, 503, None), (who, status, reply))
    expect("S16", max(seen) <= sent, (who, max(seen), sent))
    names = [(it["tenant"], it["name"]) for it in call("operator", "GET", "/v1/tenants/queries")[1]]
    expect("S16", (who.partition(":")[2], "all") in names, f"{who} has deleted its query")


def revoke_writer(dice):
    """Whatever a revoked token's writes are answered, none may be logged."""
    who, path = "source:guarded", "/v1/sources/guarded"
    status, reply = call(who, "GET", f"{path}/relations", token=cluster.token(who, cutwater_generation=0))
    generation = reply["generation"] if status == 401 else 0
    token = cluster.token(who, cutwater_generation=generation)
    expect("S16", call("operator", "POST", "/v1/revocations", {"subject": who})[0] == 204)
    for _ in range(10):
        write = {"producer": "revoked", "seq": time.time_ns()}
        status, reply = cluster.once(who, "POST", f"{path}/transactions", write, timeout=1, token=token)
        expect("S16", status in (401, 503, None), (status, reply))
        time.sleep(dice.uniform(0, 0.3))
    expect("S16", call("operator", "GET", f"{path}/producers/revoked")[0] == 404, "a revoked token has written")


def remove_source(dice):
    """An insert races the removal of its empty source, without `--drop-facts`. They must not both succeed."""

    def write(change):
        body = change | {"producer": "p", "seq": time.time_ns()}
        return call("source:spare", "POST", "/v1/sources/spare/transactions", body)[0]

    def apply(name):
        return cluster.cli("apply", cluster.folder / name, timeout=400)

    with ThreadPoolExecutor() as pool:
        removal = pool.submit(apply, "without.toml")
        time.sleep(dice.uniform(0, 1.5) ** 2)
        status, outcome = write({"insert": {"item": [["a", 1]]}}), removal.result()
    counts[f"insert {status}, removal {outcome.returncode}"] += 1
    expect("R16", status != 200 or outcome.returncode, outcome.stdout + outcome.stderr)
    expect("R5", wait_for(lambda: apply("network.toml").returncode == 0, 300))
    expect("R6", wait_for(lambda: write({"clear": ["item"]}) == 200, 60))
    time.sleep(dice.uniform(0, 5))


cluster = Hosts(FILES, "--retention", f"{RETENTION}s")
cluster.binary = sys.argv[5] if sys.argv[5:] else BINARY
with cluster:
    readers = [
        Reader("quiet", "a", ["flags"]),
        Reader("calm", "b", ["flags"], {}),
        Reader("busy", "b", ["ends", "flags"]),
        Replayer("again", "a", ["items", "ends"]),
    ]
    replaced = [
        Reader("held", "a", ["ends", "items"], {"hold_above": HOLD_ABOVE}),
        Reader("ended", "a", ["items"]),
        Reader("ended-quiet", "b", ["flags"]),
        Reader("changing", "b", ["flags"], {}),
        Reader("moving", "a", ["items", "flags"], {}),
        Replayer("replayed", "b", ["ends", "items"], {}),
        BareReplayer("bare", "a", ["items", "ends"], {}),
        BareReplayer("held-bare", "a", ["items"], {"hold_above": HOLD_ABOVE}),
        Replayer("held-again", "b", ["items"], {"hold_above": HOLD_ABOVE}),
    ]
    faults = [lambda dice: time.sleep(dice.uniform(0, 4)) or cluster.fault(dice), cluster.restart]
    with Loops(*(reader.read for reader in readers + replaced)):
        with Loops(write_busy, write_quiet):
            if not is_upgraded():
                with Loops(*faults, salt="earlier"):
                    time.sleep(SECONDS / 3)
                cluster.settle()
                time.sleep(5)
                cluster.crash()
                cluster.binary = BINARY
                for host in (1, 2, 3):
                    cluster.launch(host)
            changes = [*(reader.replace for reader in replaced), revoke_reader, revoke_writer, remove_source]
            with Loops(*changes, replaced[1].ask):
                with Loops(*faults):
                    time.sleep(SECONDS)
                cluster.settle()
        for reader in readers + replaced:
            expect("I1d", wait_for(reader.has_all, 120), (reader.name, reader.last, reader.confirmed))
            editions = [edition for _, edition in sorted(reader.editions.items())]
            expect("U1b", editions == sorted(editions), (reader.name, "an earlier text has returned"))
    expect("I6d", not any("panicked" in cluster.log(host) for host in (1, 2, 3)), "a node has panicked")
    for evidence in ("U16", "replacements", "R16", "S16"):
        expect("evidence", counts[evidence], f"nothing was held to {evidence}")
    cluster.keep_if_broken()
verdict()
