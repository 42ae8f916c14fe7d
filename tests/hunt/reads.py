#!/usr/bin/env python3
"""reads.py BINARY PORT SEED SECONDS: fresh reads and their pages, under faults.

Each `read`, `answer` and `ask` must equal a model at its positions, and have every write that was acknowledged before
it was sent. Hosts are also paused whole, or cut off from the others but not from the clients. Revisions move a view
between two sources. It needs root and nft. With `SABOTAGE=1` the reads are stale, and it must fail.
"""

import json
import os
import sys
import time

from harness import wait_for
from rig import SABOTAGE, Hosts, Loops, counts, expect, filtered, paused, verdict

SECONDS = float(sys.argv[4])
TENANTS, USERS = "ab", ["ann", "bo", ""]
DOCUMENTS = ["", "a", "a\0", "ab", "B", "é", "\uffff", "\U0001f600", "z" * 300]
RANKS = [-(2**63), -1, 0, 255, 256, 2**63 - 1]
SCHEMAS = {
    "member": "t: symbol, user: symbol, team: number",
    "within": "t: symbol, inner: number, outer: number",
    "grant": "t: symbol, team: number, document: symbol, rank: number",
    "ban": "t: symbol, user: symbol, document: symbol",
}
RELATIONS = {"members": "member", "teams": "within", "grants": "grant", "bans0": "ban", "bans1": "ban"}
RULES = """.decl team(n: number) .decl q(d: symbol, r: number) .output q
    team(n) :- member(_, USER, n).
    team(outer) :- team(inner), within(_, inner, outer).
    q(d, r) :- team(n), grant(_, n, d, r), !ban(_, USER, d)."""
KEYED = ".param user: symbol\n" + RULES.replace("USER", "user")
# This takes so much work, and has such long rows, that they are kept for the next page.
PADDING = {("y" * 1000, n) for n in range(5)}
COSTLY = KEYED + " .decl step(n: number) step(n) :- n = range(0, 60000). q(user, n) :- step(n), n % 7 = 9."
COSTLY += "".join(f' q("{document}", {rank}).' for document, rank in PADDING)
QUERIES = {"keyed": KEYED, "costly": COSTLY, "whole": RULES.replace("USER", '"ann"')}


def network(bans):
    sources = "".join(f'sources.{source}.schema = "{name}.dl"\n' for source, name in RELATIONS.items())
    origins = {"member": "members.member", "within": "teams.within", "grant": "copy.copy", "ban": f"{bans}.ban"}
    views = "".join(f'views.{name} = {{ from = "{it}", tenant_column = "t" }}\n' for name, it in origins.items())
    return sources + views + 'programs.copy = { rules = "copy.dl", inputs.grant = "grants.grant" }'


FILES = {f"{name}.dl": f".decl {name}({columns})" for name, columns in SCHEMAS.items()} | {
    "network.toml": network("bans0"),
    "copy.dl": f".decl grant, copy({SCHEMAS['grant']}) .input grant .output copy "
    "copy(t, n, d, r) :- grant(t, n, d, r).",
}
states = {source: [frozenset()] for source in RELATIONS}
"""At each position. A part of a transaction has `None`, as no cut may end there."""
acknowledged, bans_by_revision, record = dict.fromkeys(RELATIONS, 0), {1: "bans0"}, []


def model(tenant, user, sources, positions):
    members, within, grants, bans = ([row[1:] for row in states[s][positions[s]] if row[0] == tenant] for s in sources)
    teams = {team for name, team in members if name == user}
    while more := {outer for inner, outer in within if inner in teams} - teams:
        teams |= more
    return {(document, rank) for team, document, rank in grants if team in teams and (user, document) not in bans}


def in_order(rows, order):
    for column in reversed([*order, "d", "r"]):
        key = (lambda row: row[0].encode()) if column.endswith("d") else (lambda row: row[1])
        rows = sorted(rows, key=key, reverse=column.startswith("-"))
    return rows


class Cluster(Hosts):
    def launch(self, host=1, *flags, join=False):
        """Each host runs in a group of its own, by which the filter knows its packets."""
        os.setgid(7000 + host)
        super().launch(host, *flags, join=join)
        os.setgid(0)

    def isolate(self, dice):
        """Leaves a gateway with its host's log server, which may still take itself for a leader."""
        time.sleep(dice.uniform(2, 8))
        host, dials = dice.randint(1, 3), "tcp dport < 32768 drop"
        rules = [f"meta skgid {7000 + host} ip daddr != 127.0.0.{host} {dials}"]
        rules += [f"meta skgid {7000 + other} ip daddr 127.0.0.{host} {dials}" for other in {1, 2, 3} - {host}]
        counts["faults"] += 1
        with paused(*self.pids(host=host)) if dice.randrange(2) else filtered(*rules, hook="output"):
            time.sleep(dice.uniform(1, 4))


def writer(source, pause):
    def write(dice):
        time.sleep(dice.uniform(0, pause))
        rows, relation = states[source][-1], RELATIONS[source]
        for is_part in [True] * (dice.random() < 0.1) + [False]:
            user, team, document = dice.choice(USERS), dice.randrange(5), dice.choice(DOCUMENTS)
            values = {"member": (user, team), "within": (team, dice.randrange(5)), "ban": (user, document)}
            row = (dice.choice(TENANTS), *values.get(relation, (team, document, dice.choice(RANKS))))
            gone = dice.sample(sorted(rows), len(rows) > (80 if relation == "grant" else 10))
            rows, position = rows - set(gone) | {row}, len(states[source])
            states[source].append(None if is_part else rows)
            body = {"delete": {relation: gone}, "insert": {relation: [row]}, "continued": is_part}
            request = "POST", f"/v1/sources/{source}/transactions", body | {"producer": "p", "seq": position}
            status, reply = cluster.call(f"source:{source}", *request, patience=300, timeout=1)
            expect("W1", status == 200 and reply["position"] == position, reply)
        acknowledged[source] = position

    return write


def reader(host):
    """It begins at one gateway, and waits there. Later pages go to any."""

    def read(dice):
        time.sleep(dice.uniform(0, 0.05))
        url, tenant = cluster.urls()[host - 1], dice.choice(TENANTS)
        kind = dice.choice(["keyed", "keyed", "costly", "whole", "whole", "answer", "ask"])
        has_user = kind in ("keyed", "costly")
        user, order = dice.choice(USERS) if has_user else "ann", []
        if kind in QUERIES:
            order = [dice.choice(["", "-"]) + column for column in dice.sample("dr", dice.randrange(3))]
        body = {"args": {"user": user}} if has_user else {}
        body |= {"order": order, "limit": dice.choice([1, 3, 10, 1000])}
        last, cut = None, 0
        while True:
            least, less = dict(acknowledged), {}
            if dice.random() < 0.2:
                least = dict(dice.sample(sorted(least.items()), dice.randrange(3)))
                less = {"at_least": least} if least else {"stale": True}
            less = {"stale": True} if SABOTAGE else less
            request = {
                "answer": ("GET", "/v1/queries/whole/answer"),
                "ask": ("POST", "/v1/ask", {"rules": QUERIES["whole"]} | less),
            }.get(kind, ("POST", f"/v1/queries/{kind}/read", body | less))
            status, reply = cluster.once(f"tenant:{tenant}", *request, url=url, timeout=6)
            counts[f"{kind}: {status}"] += 1
            if not expect("I4b", status in (200, 503, None), (request, status, reply)) or status != 200 and not last:
                return
            time.sleep(0.05 * (status != 200))
            url = dice.choice(cluster.urls())
            if status == 200:
                expect("I11b", reply["cut"] >= cut, (request, reply, cut))
                record.append((kind, tenant, user, least, body if kind in QUERIES else None, last, reply))
                if not reply.get("next") or not expect("I11b", reply["rows"], reply):
                    return
                body, last, cut = body | {"page": reply["next"]}, tuple(reply["rows"][-1]), reply["cut"]

    return read


def revise(dice):
    time.sleep(dice.uniform(2, 8))
    bans = dice.choice(["bans0", "bans1"])
    cluster.define({"next.toml": network(bans)})
    # It is sent again until it is in force, so that each revision's network is known.
    while (ran := cluster.cli("apply", cluster.folder / "next.toml", timeout=400)).returncode:
        time.sleep(1)
    bans_by_revision[json.loads(ran.stdout)["revision"]] = bans


def judge(kind, tenant, user, least, body, last, reply):
    sources, positions = ["members", "teams", "grants", bans_by_revision[reply["revision"]]], reply["positions"]
    where = (tenant, user, least, body, last, reply)
    if not expect("Q8", positions.keys() >= set(sources), where):
        return
    expect("I11a", all(positions[source] >= least.get(source, 0) for source in sources), where)
    if not expect("W10", all(states[source][positions[source]] is not None for source in sources), where):
        return
    rows, wanted = list(map(tuple, reply["rows"])), model(tenant, user, sources, positions)
    wanted |= PADDING if kind == "costly" else set()
    if not body:
        return expect("I2", sorted(rows) == sorted(wanted), (wanted, where))
    ordered = in_order(wanted | {last} - {None}, body["order"])
    rest = ordered[ordered.index(last) + 1 :] if last else ordered
    is_exact = rows == rest[: body["limit"]] and bool(reply["next"]) == (len(rest) > len(rows))
    return expect("I11b" if last else "I2", is_exact, (rest[:4], where))


with Cluster(FILES, "--retention", "5s") as cluster:
    for tenant in TENANTS:
        for name, rules in QUERIES.items():
            cluster.register(tenant, name, rules)
    writers = [writer(source, 0.03 if source == "grants" else 0.3) for source in RELATIONS]
    with Loops(*writers, *(reader(host) for host in (1, 2, 3) * 3)):
        faults = [lambda dice: time.sleep(dice.uniform(0, 8)) or cluster.fault(dice), cluster.isolate, cluster.restart]
        with Loops(*faults, revise):
            time.sleep(SECONDS)
        cluster.settle()
        before = len(record)
        expect("I1d", wait_for(lambda: len(record) > before + 200, 90), "reads have not come back")
    expect("I6d", not any("panicked" in cluster.log(host) for host in (1, 2, 3)), "a node has panicked")
    cluster.crash()
    for entry in record:
        judge(*entry)
    cluster.keep_if_broken()
verdict()
