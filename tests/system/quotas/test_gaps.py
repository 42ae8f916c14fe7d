"""A query that waits for a failed program goes on once that is mended, and there is room."""

import time

import pytest
from harness import Cluster, eventually
from harness.steps import FAILING, apply, await_failure, ended, is_served, numbers, preview, read

NETWORK = """
sources.s.schema = "s.dl"
programs.p = { rules = "p.dl", inputs.e = "s.e", memory = "8MiB" }
views.o = { from = "p.o", public = true }
views.f = { from = "s.f", public = true }
quotas.t.%s
"""
FILES = {"s.dl": ".decl e, f(x: number)", "p.dl": FAILING % -1}
COPY = ".decl a(x: number) .output a a(x) :- VIEW(x)."
TEXTS = f""".decl m(s: symbol) m(cat("{"x" * 10000}", to_string(x))) :- VIEW(x). m(s) :- m(s), VIEW(-5).
.decl a(x: number) .output a a(strlen(s)) :- m(s)."""


@pytest.mark.bug(165)
def test_the_end_of_a_gap_ends_no_query_that_has_not_grown():
    """`steady` has 300 rows of 1,000. In the gap the other two go from 100 rows to 680."""
    files = {
        "network.toml": NETWORK % "rows = 1000",
        "s.dl": ".decl e(k: number, x: number) .decl f(x: number)",
        "p.dl": """.decl e, o(k: number, x: number) .decl n(x: number) .input e .output o
            n(0) :- e(-1, _). n(x + 1) :- n(x). o(k, x) :- e(k, x), !n(-1).""",
    }
    queries = ["first", "second", "steady"]

    def grow(*counts):
        return cluster.write("s", insert={"e": [[k, x] for k, count in enumerate(counts) for x in range(count)]})

    with Cluster(files) as cluster:
        for k, name in enumerate(queries):
            cluster.register("t", name, f".decl a(x: number) .output a a(x) :- o({k}, x).")
        assert not ended(cluster, grow(100, 100, 300), queries)
        cluster.write("s", insert={"e": [[-1, 0]]})
        await_failure(cluster)
        grow(680, 680)
        position = cluster.write("s", delete={"e": [[-1, 0]]})
        ended(cluster, position, queries)
        time.sleep(1)  # The other copy of the evaluator may judge otherwise.
        assert "steady" not in ended(cluster, position, queries)


@pytest.mark.bug(165)
@pytest.mark.parametrize(
    ("quota", "rules", "flags"),
    [("rows = 1000", COPY, []), ('memory = "10MB"', TEXTS, ["--retention", "2s"])],
    ids=["rows", "texts"],
)
def test_a_query_whose_room_was_taken_while_it_waited_comes_back_with_the_room(quota, rules, flags):
    views = {"steady": "o", "growing": "f"}
    with Cluster(FILES | {"network.toml": NETWORK % quota}, *flags) as cluster:
        for name, view in views.items():
            cluster.register("t", name, rules.replace("VIEW", view).replace("xxxxxx", name[:6]))
        assert not ended(cluster, cluster.write("s", insert={"e": numbers(600), "f": numbers(100)}), views)
        cluster.write("s", insert={"e": [[-1]]})
        await_failure(cluster)
        read(cluster, cluster.write("s", insert={"f": numbers(700)}), "growing")
        names = ended(cluster, cluster.write("s", delete={"e": [[-1]]}), views)
        assert names == ["steady"]
        position = cluster.write("s", delete={"f": numbers(100, 700)})
        eventually(lambda: not ended(cluster, position, views))
        expected = numbers(600) if rules == COPY else [[10001], [10002], [10003]]
        assert sorted(read(cluster, position, "steady")[1]["rows"]) == expected


@pytest.mark.bug(205)
def test_after_a_gap_a_query_may_have_the_highest_quota_that_its_tenant_has_had():
    """Its view goes from 100 rows to 600, and the quota from 200 to 1,000 and back, while the tenant is idle."""
    with Cluster(FILES | {"network.toml": NETWORK % "rows = 200"}) as cluster:
        cluster.register("t", "q", COPY.replace("VIEW", "o"))
        assert is_served(cluster, cluster.write("s", insert={"e": numbers(100)}))
        position = cluster.write("s", insert={"e": numbers(-1, 600)})
        await_failure(cluster)
        for rows in 1000, 200:
            apply(cluster, {"network.toml": NETWORK % f"rows = {rows}"})
        preview(cluster, {"p.dl": FAILING % -2})
        apply(cluster)
        assert is_served(cluster, position)


@pytest.mark.bug(271)
def test_a_query_that_runs_away_within_a_gap_is_ended_once_its_tenants_backlog_outgrows_the_quotas():
    network = NETWORK % 'work = 5_000_000\nquotas.t.memory = "1MB"\nquotas.t.history = "100kB"'
    network += 'views.own = { from = "s.own", tenant_column = "t" }'
    schema = FILES["s.dl"] + " .decl own(t: symbol, text: symbol)"
    with Cluster(FILES | {"network.toml": network, "s.dl": schema}) as cluster:
        cluster.register("t", "runaway", ".decl a(x: number) .output a a(x) :- o(x), i = range(0, x), i band 1 = 2.")
        cluster.register("t", "calm", COPY.replace("VIEW", "f"))
        assert not ended(cluster, cluster.write("s", insert={"e": [[1]]}), ["runaway", "calm"])
        cluster.write("s", insert={"e": [[-1], [10**15], *numbers(200)]})
        await_failure(cluster)
        cluster.write("s", delete={"e": [[-1]]})

        def is_ended_after_more_rows():
            rows = {"own": [["t", "x" * 200_000]]}
            cluster.write("s", insert=rows)
            cluster.write("s", delete=rows)
            return cluster.once("tenant:t", "GET", "/v1/queries/runaway/answer", timeout=0.3)[0] == 409

        eventually(is_ended_after_more_rows, 60)
        assert is_served(cluster, cluster.write("s", insert={"f": [[1]]}), "calm")


@pytest.mark.bug(271)
def test_a_query_that_runs_away_within_a_gap_is_ended_though_its_tenant_is_quiet():
    with Cluster(FILES | {"network.toml": NETWORK % "work = 100_000"}) as cluster:
        cluster.register("t", "runaway", ".decl a(x: number) .output a a(x) :- o(x), i = range(0, x), i band 1 = 2.")
        cluster.register("t", "calm", COPY.replace("VIEW", "o"))
        assert not ended(cluster, cluster.write("s", insert={"e": [[1]]}), ["runaway", "calm"])
        cluster.write("s", insert={"e": [[-1], [10**15]]})
        await_failure(cluster)
        assert ended(cluster, cluster.write("s", delete={"e": [[-1]]}), ["runaway", "calm"]) == ["runaway"]
