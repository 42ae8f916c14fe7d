#!/usr/bin/env python3
"""partial.py BINARY PORT SEED SECONDS: the operator's watches with `partial=ok`, under faults.

Three tenants of five fail two programs at times. Revisions change the workers and a view's number of columns, and the
first adds a column to a source. Odd seeds have a short retention. It needs nft. With `SABOTAGE=1` it must fail.
"""

import http.client
import random
import sys
import time
from contextlib import closing, suppress
from datetime import datetime
from itertools import takewhile

from harness import events, wait_for
from rig import SABOTAGE, SEED, Hosts, Loops, counts, expect, verdict

SECONDS, RETENTION = float(sys.argv[4]), 6 if SEED % 2 else 600
STEADY, RUNAWAYS, HUGE = "ab", "uvw", 2**63 - 1
TENANTS = STEADY + RUNAWAYS
RELATIONS = {"ports": "port", "rules": "open"}


def declared(*names):
    return "".join(f".decl {name}(t: symbol, n: number)\n" for name in names)


def network(ports, workers, added):
    return f"""sources.ports = {ports}
        sources.rules.schema = "open.dl"
        programs.next = {{ rules = "next{added}.dl", inputs.port = "ports.port", workers = {workers} }}
        programs.twice = {{ rules = "twice.dl", inputs.open = "rules.open" }}
        programs.only = {{ rules = "only.dl", inputs.next = "next.next", inputs.twice = "twice.twice" }}
        """ + "".join(
        f'views.{origin.split(".")[1]} = {{ from = "{origin}", tenant_column = "t" }}\n'
        for origin in ("ports.port", "next.shown", "twice.twice", "only.only")
    )


FILES = {
    "network.toml": network('{ schema = "port.dl" }', 1, 0),
    "port.dl": declared("port"),
    "wide.dl": ".decl port(t: symbol, n: number, rack: number)",
    "open.dl": declared("open"),
    "twice.dl": declared("open", "twice") + ".input open .output twice twice(t, n * 2) :- open(t, n).",
    "only.dl": declared("next", "twice", "only")
    + ".input next, twice .output only only(t, n) :- next(t, n), !twice(t, n).",
} | {
    f"next{added}.dl": declared("port", "next")
    + f""".decl shown(t: symbol, n: number{"".join(f", k{k}: number" for k in range(added))})
    .input port .output next, shown
    next(t, n + 1) :- port(t, n).
    shown(t, n{", k" * added}) :- next(t, n), k = range(0, 2)."""
    for added in range(3)
}
QUERIES = {
    "only": "only(t, n)",
    "ends": "shown(t, n), !port(t, n)",
    "sizes": "twice(t, _), n = count : { port(t, _) }",
    "ports": "port(t, n)",
}
states = {source: [frozenset()] for source in RELATIONS}
racks, vectors, cuts = [0], {}, {}


def model(tenant, positions):
    """One tenant's numbers in each answer. A source without a position is not read."""
    port, rule = ({row[1] for row in states[s][positions.get(s, 0)] if row[0] == tenant} for s in RELATIONS)
    after, twice = {n + 1 for n in port}, {2 * n for n in rule}
    return {"only": after - twice, "ends": after - port, "sizes": {len(port) for _ in twice}, "ports": port}


def call(*request):
    return cluster.call(*request, patience=300, timeout=8)


def toggle(source, rows):
    last = states[source][-1]
    states[source].append(last ^ rows)
    position, sides = len(states[source]) - 1, {"insert": rows - last, "delete": rows & last}
    body = {side: {RELATIONS[source]: [row[: 3 if row[2] else 2] for row in some]} for side, some in sides.items()}
    body |= {"producer": "p", "seq": position}
    status, reply = call(f"source:{source}", "POST", f"/v1/sources/{source}/transactions", body)
    expect("W1", status == 200 and reply["position"] == position, reply)


def failing(source):
    return {row for row in states[source][-1] if row[1] == HUGE}


def writer(source):
    def write(dice):
        time.sleep(dice.uniform(0, 0.1))
        rack = dice.choice(racks) * (source == "ports")
        rows = {(dice.choice(TENANTS), dice.randrange(8), rack) for _ in range(3)}
        toggle(source, rows | set(dice.sample([(t, HUGE, 0) for t in RUNAWAYS], dice.random() < 0.02)))

    return write


def revise(dice):
    time.sleep(dice.uniform(1, 10))
    ports = '{ schema = "wide.dl", defaults.port.rack = 0 }'
    cluster.define({"next.toml": network(ports, dice.randint(1, 3), dice.randrange(3))})
    status = cluster.cli("apply", cluster.folder / "next.toml", timeout=400).returncode
    counts[f"apply: exit {status}"] += 1
    if status == 0:
        racks[:] = 0, 1, 2


def list_cuts(_):
    time.sleep(0.3)
    status, listed = cluster.once("operator", "GET", f"/v1/cuts?after={max(cuts, default=0)}", timeout=2)
    for cut in listed if status == 200 else ():
        cuts[cut["cut"]] = cut["positions"]


def is_old(event):
    return time.time() - datetime.fromisoformat(event["time"]).timestamp() > RETENTION


def has_returned(tenant, *events):
    """Whether a tenant's rows have passed a failure of its own between two events, even if neither has it behind."""
    before, after = (event.get("behind", {}).get(tenant, event)["positions"] for event in events)
    return any((tenant, HUGE, 0) in rows for s in after for rows in states[s][before[s] : after[s]])


class Reader:
    """Checks each event as it comes. It often goes back to an earlier cursor, or to the one it has acknowledged."""

    def __init__(self, queries, subscription=None):
        self.queries, self.seen, self.acked, self.diffs, self.spans = queries, [], None, set(), set()
        self.target, self.acks = f"/v1/watch?queries={','.join(queries)}&", ("/v1/acks", {"queries": queries})
        if subscription:
            path = f"/v1/subscriptions/{subscription}"
            cluster.ok("operator", "PUT", path, {"queries": queries})
            self.target, self.acks = f"{path}/events?", (f"{path}/acks", {})

    def read(self, dice):
        time.sleep(0.1)
        habit, until = dice.random(), time.time() + dice.uniform(0.5, 4)
        last = self.seen and dice.choice(self.seen[-150:] if habit < 0.3 else self.seen[-1:])
        after = f"&after={last['cursor']}" if last else ""
        if habit > 0.95:
            last, after = None, ""
        elif self.acked and habit > 0.8:
            last, after = self.acked, "&after=acked&replay=false"
        target = f"{self.target}partial=ok&progress_ms=300{after}"
        with suppress(OSError, http.client.HTTPException):
            with closing(cluster.send("operator", "GET", target, timeout=7)) as reply:
                if reply.status not in (200, 503):
                    has_expired = reply.status == 410 and last and last is not self.acked and is_old(last)
                    expect("Q32", has_expired, (target, reply.status, reply.read(), last))
                    self.seen = []
                for kind, cursor, event in events(reply) if reply.status == 200 else ():
                    if cursor:
                        expect("Q13", (kind == "snapshot") == (not last), (target, kind))
                        self.seen.append(last := self.checked(event | {"cursor": cursor}, last))
                    if time.time() > until:
                        break
            if self.seen and dice.random() < 0.15:
                self.acknowledge(self.seen[-1])

    def checked(self, event, last):
        """The event, with the answers after it as `held`."""
        where, behind = (self.target, event, "after", last), event.get("behind", {})
        held = dict(last["held"]) if last else dict.fromkeys(self.queries, frozenset())
        for query, change in event["changes"].items():
            gone, come = (set(map(tuple, change[side])) for side in ("delete", "insert"))
            expect("Q6", gone <= held[query] and not come & held[query], where)
            held[query] = held[query] - gone | come
        expect("I9d", behind.keys() <= set(RUNAWAYS), where)
        counts[f"events with {len(behind)} behind"] += 1
        for tenant in TENANTS:
            at = event if SABOTAGE else behind.get(tenant, event)
            wanted = model(tenant, at["positions"])
            is_exact = all({n for t, n in held[query] if t == tenant} == wanted[query] for query in held)
            expect("Q31" if tenant in behind else "I2", is_exact, (tenant, wanted, where))
            for source, position in at["positions"].items():
                expect("Q7", vectors.setdefault((at["cut"], source), position) == position, where)
            if last:
                expect("I3a", last.get("behind", {}).get(tenant, last)["cut"] <= at["cut"] <= event["cut"], where)
        if last and not (event.get("merged") and is_old(last)):
            self.spans.add((last["cut"], event["cut"], frozenset(last.get("behind", ()))))
            self.diffs.update([event["cut"]] * bool(event["changes"]))
            if event.get("merged"):
                expect("Q32", any(has_returned(tenant, last, event) for tenant in RUNAWAYS), ("merged", where))
        expect("Q5", not last or last["cut"] < event["cut"], where)
        return event | {"held": held}

    def acknowledge(self, event):
        status, reply = call("operator", "POST", self.acks[0], self.acks[1] | {"cursor": event["cursor"]})
        expect("Q15", status == 204 or (status == 410 and is_old(event)), (status, reply))
        if status == 204 and (not self.acked or self.acked["cut"] < event["cut"]):
            self.acked = event

    def check_spans(self):
        """Between two events, no replay had a diff, and no cut changed the rows of a tenant before it began to wait."""
        for after, cut, behind in self.spans:
            for tenant in set(TENANTS) - behind:
                passed = (cuts[each] for each in range(after, cut) if each in cuts)
                sound = takewhile(lambda at: all((tenant, HUGE, 0) not in states[s][at[s]] for s in at), passed)
                listed = [[model(tenant, at)[query] for query in self.queries] for at in sound]
                expect("Q6", all(each == listed[0] for each in listed), (self.target, tenant, after, cut))
            expect("I3b", self.diffs.isdisjoint(range(after + 1, cut)), (self.target, after, cut))

    def has_all(self, behind):
        return any(
            all(position == len(states[source]) - 1 for source, position in event["positions"].items())
            and event.get("behind", {}).keys() == behind
            for event in self.seen[-1:]
        )


def end_with(behind):
    """Has only these tenants fail. Every reader must then get the others' last writes."""
    for source in RELATIONS:
        toggle(source, failing(source) ^ {(tenant, HUGE, 0) for tenant in behind})
    for source in RELATIONS:
        toggle(source, {("a", 0, 0)})
    for reader in readers:
        has_all = wait_for(lambda: reader.has_all(behind), 90)
        expect("I1d", has_all, lambda: (reader.target, reader.seen[-1:], cluster.cli("status").stdout[-400:]))


with Hosts(FILES, "--retention", f"{RETENTION}s") as cluster:
    for name, body in QUERIES.items():
        cluster.ok("operator", "PUT", f"/v1/queries/{name}", declared("q") + f".output q q(t, n) :- {body}.")
    # Watches of one query would share its acknowledged cursor.
    readers = [Reader(["only"]), Reader(["ends", "sizes", "ports"])]
    readers += [Reader(list(QUERIES), "all"), Reader(["ends", "ports"], "some"), Reader(["sizes"], "one")]
    with Loops(list_cuts, *(reader.read for reader in readers)):
        with Loops(*map(writer, RELATIONS)):
            with Loops(lambda dice: time.sleep(dice.uniform(0, 4)) or cluster.fault(dice), cluster.restart, revise):
                time.sleep(SECONDS)
            cluster.settle()
            time.sleep(10)
        end_with({random.Random(SEED).choice(RUNAWAYS)})
        end_with(set())
    for reader in readers:
        reader.check_spans()
    expect("I6d", not any("panicked" in cluster.log(host) for host in (1, 2, 3)), "a node has panicked")
    expect("evidence", counts["Q31"], "no tenant was behind")
    expect("evidence", len(cuts) > max(vectors)[0] / 2, "most cuts were not listed")
    cluster.crash()
verdict()
