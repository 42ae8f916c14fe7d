#!/usr/bin/env python3
"""workers.py BINARY PORT SEED SECONDS: awkward rules on workers, under loads, revisions and faults.

Ranges come behind filters, many rules read one relation, and joins multiply their counts. The rules
run with workers and without, and each event must equal a model. Each restart and each revision loads them anew. It
needs nft. With `SABOTAGE=1` it must fail.
"""

import os
import sys
import time
from collections import Counter
from unittest.mock import ANY

from rig import SABOTAGE, Hosts, Loops, Subscriber, counts, expect, problems, verdict

SECONDS, KEYS = float(sys.argv[4]), 6000
RULES = """.decl a, b, kept, edge, path(x: number, y: number) .decl out(rule: number, x: number, y: number) .decl sums(rule: number, count: number, sum: number)
.input a, b .output sums
kept(x, y) :- a(x, y), !b(x, _).
out(0, x, z) :- kept(x, y), z = range(y, y + 2).
out(1, x, z) :- kept(x, y), y > 5, z = range(0, y, 3).
out(2, x, z) :- kept(x, y), 12 / y > 3, z = range(y, 5).
out(3, x, z) :- kept(x, y), strlen(cat(to_string(x), to_string(y))) = 4, z = range(0, 2).
out(4, w, z) :- kept(x, y), w = x + y, w % 7 = 0, z = range(w, w + 2).
out(5, y, z) :- a(_, y), c = count : { kept(_, y) }, c % 2 = 0, z = range(c, c + 3).
edge(x % 30, y * 3) :- b(x, y), x < 90.
path(x, y) :- edge(x, y).
path(x, z) :- path(x, y), path(y, z), path(x, _).
out(6, x, z) :- path(x, y), x != y, z = range(y, y + 2).
out(7, x, w) :- edge(x, y), edge(y, z), path(z, w), edge(_, w).
""" + "".join(  # noqa: E501
    f"sums({r}, c, s) :- c = count : {{ out({r}, _, _) }}, s = sum x * 1009 + y * y : {{ out({r}, x, y) }}.\n"
    for r in range(8)
)


def model(a, b):
    barred = {x for x, _ in b}
    kept, edge = {(x, y) for x, y in a if x not in barred}, {(x % 30, y * 3) for x, y in b if x < 90}
    path, sizes = set(edge), Counter(y for _, y in kept)
    while more := {(x, z) for x, y in path for w, z in edge if w == y} - path:
        path |= more
    outs = [
        {(x, z) for x, y in kept for z in (y, y + 1)},
        {(x, z) for x, y in kept if y > 5 for z in range(0, y, 3)},
        {(x, z) for x, y in kept if y and 12 // y > 3 for z in range(y, 5)},
        {(x, z) for x, y in kept if len(f"{x}{y}") == 4 for z in (0, 1)},
        {(x + y, x + y + z) for x, y in kept if (x + y) % 7 == 0 for z in (0, 1)},
        {(y, sizes[y] + z) for y in {y for _, y in a} if sizes[y] % 2 == 0 for z in range(3)},
        {(x, z) for x, y in path if x != y for z in (y, y + 1)},
        {(x, w) for x, y in edge for v, z in edge if v == y for u, w in path if u == z},
    ]
    return {(rule, len(rows), sum(x * 1009 + y * y for x, y in rows)) for rule, rows in enumerate(outs)}


def network(workers, memory):
    program = (
        '[programs.{0}]\nrules = "p.dl"\nworkers = {1}\nmemory = "{2}MiB"\ninputs.a = "s.a"\ninputs.b = "s.b"\n'
        '[views.{0}]\nfrom = "{0}.sums"\npublic = true\n'
    )
    return (
        '[sources.s]\nschema = "s.dl"\n' + program.format("alone", 1, 256) + program.format("shared", workers, memory)
    )


states = [{"a": frozenset(), "b": frozenset()}]


def write(dice):
    time.sleep(dice.uniform(0, 0.6))
    before, size = states[-1], dice.choice([1, 10, 100, 4000])
    come = {
        name: {(dice.randrange(dice.choice([120, KEYS])), dice.randrange(10)) for _ in range(size // share + 1)}
        for name, share in [("a", 1), ("b", 8)]
    }
    gone = {name: set(dice.sample(sorted(rows), min(len(rows) // 2, size))) for name, rows in before.items()}
    transaction = {
        "producer": "p",
        "seq": len(states),
        "insert": {n: sorted(r) for n, r in come.items()},
        "delete": {n: sorted(r) for n, r in gone.items()},
    }
    reply = cluster.call("source:s", "POST", "/v1/sources/s/transactions", transaction, patience=200, timeout=5)
    expect("W1", reply == (200, {"position": len(states), "history": ANY}), reply)
    states.append({name: rows - gone[name] | come[name] for name, rows in before.items()})


def revise(dice):
    time.sleep(dice.uniform(5, 12))
    cluster.define({"next.toml": network(dice.randint(2, 4), dice.choice([64, 96, 128]))})
    counts[
        "refusals"
        if cluster.cli("apply", cluster.folder / "next.toml", "--timeout", "60s", timeout=300).returncode
        else "revisions"
    ] += 1


with Hosts(
    {"s.dl": ".decl a, b(x: number, y: number)", "p.dl": RULES, "network.toml": network(3, 64)}, "--retention", "30s"
) as cluster:
    for name in ("alone", "shared"):
        cluster.register(
            "t", name, f".decl a(rule: number, count: number, sum: number) .output a a(r, c, s) :- {name}(r, c, s)."
        )
    subscriber = Subscriber(cluster, "tenant:t", "alone", "shared")
    with Loops(write, revise, cluster.fault):
        time.sleep(SECONDS)
    cluster.settle()
    expect("B3", subscriber.reaches("s", len(states) - 1), lambda: cluster.cli("status").stdout[-800:])
    expect("I6d", not any("panicked" in cluster.log(host) for host in (1, 2, 3)), "a node has panicked")
    os.environ["KEEP"] = "1" * bool(problems)
wanted = {}
for event, answers in subscriber.states():
    position = event["positions"]["s"]
    wanted[position] = wanted.get(position) or model(**states[position - bool(SABOTAGE)])
    expect("I2", answers["alone"] == wanted[position], lambda: (position, answers["alone"] ^ wanted[position]))
    expect("L10", answers["shared"] == wanted[position], lambda: (position, answers["shared"] ^ wanted[position]))
counts["positions"] = len(wanted)
verdict()
