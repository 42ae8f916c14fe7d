"""A rule with one variable for the tenant keeps tenants apart, whatever relations planning adds for it."""

import pytest
from harness import Cluster
from harness.steps import is_served, read, status


@pytest.mark.parametrize(
    "rule, rows",
    [
        pytest.param(
            "r(t, x * a) :- o(t, x), k(a).",
            [12, 32],
            marks=pytest.mark.bug(445),
            id="product",
        ),
        pytest.param(
            "r(t, x * 2) :- o(t, x). r(t, x) :- o(t, x), x < 9, k(a), i = range(a, x), k(i + 5).",
            [4, 8],
            marks=pytest.mark.bug(445),
            id="range",
        ),
        pytest.param(
            "r(t, x * 2) :- o(t, x). r(t, i) :- k(a), o(t, x), a < x, i = range(0, a).",
            [0, 1, 2, 8],
            marks=pytest.mark.bug(445),
            id="guard",
        ),
        pytest.param(
            "r(t, n) :- o(t, x), n = count : { i = range(0, x), i band 1 = 2 }.",
            [0],
            marks=pytest.mark.bug(446),
            id="count",
        ),
        pytest.param(
            "r(t, n) :- o(t, y), x = y + 1, n = count : { i = range(0, x), i band 1 = 2 }.",
            [0],
            marks=pytest.mark.bug(446),
            id="computed group",
        ),
        pytest.param(
            "r(t, n) :- o(t, x), n = sum a * x : { k(a) }.",
            [44],
            marks=pytest.mark.bug(446),
            id="overflow in the braces",
        ),
        pytest.param(
            "r(t, x) :- o(t, x). r(t, a) :- r(t, x), k(a), 0 = count : { i = range(0, x), i band 1 = 2 }.",
            [3, 4, 8],
            marks=pytest.mark.bug(1190),
            id="recursion",
        ),
    ],
)
def test_a_huge_number_stops_only_its_tenant(rule, rows):
    files = {
        "network.toml": """sources.s.schema = "s.dl"
            programs.p = { rules = ["s.dl", "p.dl"], inputs = { o = "s.o", k = "s.k" } }
            views.r = { from = "p.r", tenant_column = "t" }""",
        "s.dl": ".decl o(t: symbol, x: number) .decl k(a: number)",
        "p.dl": f".input o, k .decl r(t: symbol, x: number) .output r {rule}",
    }
    with Cluster(files) as cluster:
        checked = cluster.cli("check", cluster.folder / "network.toml")
        assert "keep tenants apart" not in checked.stdout + checked.stderr, "the rule counts as mixing tenants"
        cluster.register("t", "q", ".decl a(x: number) .output a a(x) :- r(_, x).")
        assert is_served(cluster, cluster.write("s", insert={"k": [[3], [8]]}))
        cluster.write("s", insert={"o": [["bad", 2**62]]})
        position = cluster.write("s", insert={"o": [["t", 4]]})
        assert sorted(read(cluster, position, patience=60, timeout=2)[1]["rows"]) == [[x] for x in rows]
        assert [it["tenant"] for it in status(cluster)["programs"][0]["waiting_tenants"]] == ["bad"]
