#!/usr/bin/env python3
"""Makes the folders with what only 0.6.0 could store: `make_fixtures_of_0_6.py BINARY`, with a binary of 0885b619."""

import sys
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from harness import Cluster, eventually
from harness.steps import apply, read, status
from harness.stored import RETENTION, pack
from system.programs.test_a_runaway_that_every_copy_replays_has_a_turn import FILES as SPINNING
from system.programs.test_a_runaway_that_every_copy_replays_has_a_turn import replay_a_spin

BINARY = sys.argv[1]


def counted_range() -> None:
    """Each row is counted once for each number of the range."""
    count = "n = count : { open(_, range(20, 24)) }"
    files = {
        "network.toml": """sources.s.schema = "s.dl"
            programs.p = { rules = ["s.dl", "p.dl"], inputs.open = "s.open" }
            views.open = { from = "s.open", public = true }
            views.total = { from = "p.total", public = true }""",
        "s.dl": ".decl open(vm: number, port: number)",
        "p.dl": f".input open .decl total(n: number) .output total total(n) :- {count}.",
    }
    queries = {"own": count, "behind": "total(n)", "named": "n = count : { open(_, p), p = range(20, 24) }"}
    with Cluster(files, *RETENTION, "--shards", 1, binary=BINARY) as cluster:
        for name, body in queries.items():
            cluster.register("t", name, f".decl a(n: number) .output a a(n) :- {body}.")
        position = cluster.write("s", insert={"open": [[1, 21], [1, 22]]})
        served = {query: read(cluster, position, query)[1] for query in queries}
        cluster.crash()
        pack(cluster, "language/format10-counted-range", served, ["--shards", "1"])


def product(name: str, first: str, second: str, end: Callable[[Cluster], None]) -> None:
    """`second` multiplies by a common value, and is taken to mix tenants. One tenant waits for `first`."""
    network = """sources.s.schema = "s.dl"
        programs.first = { rules = ["s.dl", "first.dl"], inputs = { e = "s.e", f = "s.f" } }
        programs.second = { rules = ["s.dl", "second.dl"], inputs = { f = "first.b", k = "s.k" } }
        views.a = { from = "first.a", tenant_column = "t" }
        views.b = { from = "first.b", public = true }
    """
    files = {
        "network.toml": network,
        "s.dl": ".decl e, f(t: symbol, x: number) .decl k(a: number)",
        "first.dl": ".input e, f .decl a, b(t: symbol, x: number) .output a, b a(t, x * 2) :- e(t, x). " + first,
        "second.dl": ".input f, k .decl r(t: symbol, x: number) .output r r(t, x * a) :- f(t, x), k(a). " + second,
    }

    def waiting() -> dict[str, list[str]]:
        programs = status(cluster)["programs"]
        return {it["name"]: [each["tenant"] for each in it.get("waiting_tenants", [])] for it in programs}

    with Cluster(files, *RETENTION, binary=BINARY) as cluster:
        apply(cluster, {"network.toml": network + 'views.r = { from = "second.r", tenant_column = "t" }'})
        for view in "abr":
            cluster.register("t", view, f".decl q(x: number) .output q q(x) :- {view}(_, x).")
        cluster.write("s", insert={"e": [["bad", 2**62]], "k": [[3]]})
        position = cluster.write("s", insert={"e": [["t", 1]], "f": [["t", 1], ["t", 2]]})
        served = {query: read(cluster, position, query)[1] for query in "abr"}
        eventually(lambda: waiting() == {"first": ["bad"], "second": []})
        end(cluster)
        pack(cluster, f"language/format10-{name}", served)


def long_cut() -> None:
    """A cut that takes seconds was served, without a permit."""
    with Cluster(SPINNING, *RETENTION, "--replicas", 1, binary=BINARY) as cluster:
        served = read(cluster, replay_a_spin(cluster, "t", 200_000_000), "o")[1]
        cluster.crash()
        pack(cluster, "language/format10-long-cut", served, ["--replicas", "1"])


def huge_meta() -> None:
    """A `meta` has a number just beyond a double's range. `served` is the answer from before."""
    files = {
        "network.toml": "sources.s.schema = 's.dl'\nviews.e = { from = 's.e', public = true }",
        "s.dl": ".decl e(x: symbol)",
    }
    with Cluster(files, *RETENTION, binary=BINARY) as cluster:
        cluster.ok("operator", "PUT", "/v1/queries/q", ".decl q(x: symbol) .output q q(x) :- e(x).")
        served = cluster.ok("operator", "GET", "/v1/queries/q/answer")
        write = '{"alone": true, "meta": {"n": 179769313486231581e291}, "insert": {"e": [["first"]]}}'
        cluster.ok("source:s", "POST", "/v1/sources/s/transactions", write)
        cluster.write("s", insert={"e": [["second"]]})
        cluster.stop()
        pack(cluster, "language/format10-huge-meta", served)


MIXES, COPIES = "b(t, x) :- f(t, x), f(_, x + 1).", "b(t, x) :- f(t, x)."
COUNTS = "r(t, n) :- f(t, x), n = count : { k(a), a < x }."

counted_range()
product("mixes", MIXES, "", Cluster.stop)
product("mixes-and-counts", MIXES, COUNTS, Cluster.crash)
product("copies", COPIES, "", Cluster.crash)
product("copies-and-counts", COPIES, COUNTS, Cluster.stop)
long_cut()
huge_meta()
