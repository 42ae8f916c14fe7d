"""A preview lists the query that a write ends for `memory`, whatever its tables have held before."""

import pytest
from harness import Cluster
from harness.steps import ended

NETWORK = 'sources.s.schema = "s.dl"\nviews.v = { from = "s.e", tenant_column = "t" }\nquotas.default.memory = "1MiB"'
HEAD = ".decl a(x: number, y: number) .output a "
A = """.decl b(s: symbol, x: number) b(cat(to_string(x), to_string(y)), x) :- v(_, 0, x), y = range(0, 100), x + 0 >= 0.
a(x, strlen(s)) :- b(s, x)."""
B = "a(x, y) :- v(_, 1, x), y = range(0, 100), x + 1 >= 0."


def rows(*sizes):
    return {"clear": ["e"], "insert": {"e": [["t", k, x] for k, size in enumerate(sizes) for x in range(size)]}}


@pytest.mark.bug(291)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_preview_names_the_query_that_memory_ends(trigger):
    with Cluster({"network.toml": NETWORK, "s.dl": ".decl e(t: symbol, k: number, x: number)"}) as cluster:
        cluster.register("t", "a", HEAD + A)
        cluster.register("t", "b", HEAD + B)
        for sizes in [(0, 0)] + [(2, 81)] * trigger + [(1, 37)]:
            assert not ended(cluster, cluster.write("s", **rows(*sizes)), "ab")
        preview = cluster.ok("operator", "POST", "/v1/ask", {"suppose": {"s": rows(183, 252)}})
        listed = [it["query"] for it in preview["broken"]]
        assert ended(cluster, cluster.write("s", **rows(183, 252)), "ab") == listed, (
            "another query has ended than was listed"
        )
