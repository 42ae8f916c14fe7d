"""A program that 0.6.0 took to mix tenants keeps them apart, and its publisher's gaps stay as they were."""

import os

import pytest
from harness import BINARY, Cluster, eventually
from harness.steps import apply, is_served, read, status

EARLIER = os.environ.get("EARLIER_BINARY", "")
NETWORK = """sources.s.schema = "s.dl"
    programs.first = { rules = ["s.dl", "first.dl"], inputs = { e = "s.e", f = "s.f" } }
    programs.second = { rules = ["s.dl", "second.dl"], inputs = { f = "first.b", k = "s.k" } }
    views.a = { from = "first.a", tenant_column = "t" }
    views.b = { from = "first.b", public = true }
"""
FILES = {
    "network.toml": NETWORK,
    "s.dl": ".decl e, f(t: symbol, x: number) .decl k(a: number)",
}
FIRST = ".input e, f .decl a, b(t: symbol, x: number) .output a, b a(t, x * 2) :- e(t, x). "
SECOND = ".input f, k .decl r(t: symbol, x: number) .output r r(t, x * a) :- f(t, x), k(a). "
MIXES, COPIES = "b(t, x) :- f(t, x), f(_, x + 1).", "b(t, x) :- f(t, x)."
COUNTS = "r(t, n) :- f(t, x), n = count : { k(a), a < x }."


@pytest.mark.bug(445)
@pytest.mark.skipif(not EARLIER, reason="EARLIER_BINARY is not set")
@pytest.mark.parametrize(
    "first, second, end",
    [(MIXES, "", "stop"), (MIXES, COUNTS, "crash"), (COPIES, "", "crash"), (COPIES, COUNTS, "stop")],
    ids=["mixes", "mixes and counts", "copies", "copies and counts"],
)
def test_a_product_comes_to_keep_tenants_apart(first, second, end):
    def waiting():
        programs = status(cluster)["programs"]
        return {it["name"]: [each["tenant"] for each in it.get("waiting_tenants", [])] for it in programs}

    def resume(query):
        with cluster.open("tenant:t", "GET", f"/v1/watch?queries={query}&after={old[query]['cursor']}") as watch:
            return watch.status != 503 and watch.status

    with Cluster(FILES | {"first.dl": FIRST + first, "second.dl": SECOND + second}, binary=EARLIER) as cluster:
        apply(cluster, {"network.toml": NETWORK + 'views.r = { from = "second.r", tenant_column = "t" }'})
        for view in "abr":
            cluster.register("t", view, f".decl q(x: number) .output q q(x) :- {view}(_, x).")
        cluster.write("s", insert={"e": [["bad", 2**62]], "k": [[3]]})
        position = cluster.write("s", insert={"e": [["t", 1]], "f": [["t", 1], ["t", 2]]})
        old = {query: read(cluster, position, query)[1] for query in "abr"}
        eventually(lambda: waiting() == {"first": ["bad"], "second": []})

        getattr(cluster, end)()
        cluster.binary = BINARY
        cluster.start()
        for query in "abr":
            assert sorted(read(cluster, position, query)[1]["rows"]) == sorted(old[query]["rows"])
            assert eventually(lambda query=query: resume(query)) == 200

        cluster.write("s", insert={"f": [["huge", 2**62], ["huge", 2**62 + 1]]})
        position = cluster.write("s", insert={"f": [["t", 10], ["t", 11]]})
        assert is_served(cluster, position, "r", timeout=2), "another tenant waits"
        assert [30] in read(cluster, position, "r")[1]["rows"]
        assert is_served(cluster, position, "a") and is_served(cluster, position, "b")
        eventually(lambda: waiting() == {"first": ["bad"], "second": ["huge"]})
