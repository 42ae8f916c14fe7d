"""A preview lists a query as broken if it would outgrow its tenant's quota, and else has the counts of its diff."""

import signal

import pytest
from harness import Cluster, eventually
from harness.steps import FAILING, apply, await_failure, await_floor, ended, is_served, numbers, preview, read

pytestmark = pytest.mark.bug(164)

NETWORK = """
sources.s.schema = "s.dl"
programs.p = { rules = "p.dl", inputs.e = "s.e", memory = "8MiB" }
views.e = { from = "s.e", public = true }
views.f = { from = "s.f", public = true }
views.o = { from = "p.o", public = true }
"""
MEND = {"p.dl": FAILING % -2}
DEAR = "n = range(0, 20000), n * (n + x + 1) = 0"
"""A row costs a good part of a `work` of 100,000, so a query that has it can grow only by many cuts."""


def cluster_with(network, files=None, *flags):
    defaults = {"network.toml": network, "s.dl": ".decl e, f, g(x: number)", "p.dl": FAILING % -1}
    return Cluster(defaults | (files or {}), *flags)


def register(cluster, tenant, body, name="q"):
    cluster.register(tenant, name, f".decl a(x: number) .output a a(x) :- {body}.")


def are_served(cluster, position, *tenants):
    return all(is_served(cluster, position, tenant=tenant) for tenant in tenants)


def grow_by_100_cuts(cluster, *tenants):
    for x in range(100):
        assert are_served(cluster, cluster.write("s", insert={"e": [[x]]}), *tenants)


def counts(report):
    return [(it["tenant"], it["inserts"], it["deletes"]) for it in report["queries"]]


def broken(report):
    return [(it["tenant"], it["query"]) for it in report.get("broken", [])]


def test_a_query_that_goes_on_is_not_called_broken():
    """One is beyond a quota that an earlier revision lowered, and two have grown by many cuts.

    A revision takes one row from each answer, and lowers an ample quota of the last.
    """
    network = NETWORK + "quotas.large.rows = %d\nquotas.slow.work = 100000\nquotas.slow2 = { work = 100000, rows = %d }"
    program = ".decl e, o(x: number) .input e .output o o(x) :- e(x), x >= %d."
    bodies = {"large": "o(x)", "slow": f"o(x), {DEAR}", "slow2": f"o(x), {DEAR}"}
    with cluster_with(network % (9000, 9000), {"p.dl": program % 0}) as cluster:
        for tenant, body in bodies.items():
            register(cluster, tenant, body)
        grow_by_100_cuts(cluster, "slow")
        apply(cluster, {"network.toml": network % (50, 9000)})
        report = preview(cluster, {"network.toml": network % (50, 8000), "p.dl": program % 1})
        apply(cluster)
        assert are_served(cluster, 100, *bodies)
        assert counts(report) == [(tenant, 0, 1) for tenant in bodies] and not broken(report)


def test_a_lower_work_breaks_only_a_query_whose_cuts_were_beyond_it():
    network = NETWORK + "quotas.within.work = %d\nquotas.beyond.work = %d"
    with cluster_with(network % (110_000, 110_000)) as cluster:
        for tenant in "within", "beyond":
            register(cluster, tenant, f"e(x), {DEAR}")
        grow_by_100_cuts(cluster, "within", "beyond")
        report = preview(cluster, {"network.toml": network % (100_000, 10_000)})
        apply(cluster)
        position = cluster.write("s", insert={"e": [[100]]})
        assert are_served(cluster, position, "within") and ended(cluster, position, ["q"], "beyond")
        assert broken(report) == [("beyond", "q")]


def test_a_mend_does_not_break_a_query_that_has_grown_by_many_cuts():
    with cluster_with(NETWORK + "quotas.t.work = 100000") as cluster:
        register(cluster, "t", f"o(x), {DEAR}")
        grow_by_100_cuts(cluster, "t")
        position = cluster.write("s", insert={"e": [[-1]]})
        await_failure(cluster)
        report = preview(cluster, MEND)
        apply(cluster)
        assert is_served(cluster, position)
        assert not broken(report)


def test_the_many_cuts_of_a_gap_are_not_held_to_the_work_of_one():
    """Both queries gain more in the gap than one cut may cost. `long` has grown by many cuts, and `short` by few."""
    with cluster_with(NETWORK + "quotas.default.work = 100000") as cluster:
        for tenant, bounds in {"long": "x >= 0", "short": "x >= 98, x < 105"}.items():
            rules = f".decl a, b(x: number) .output a b(x) :- o(x), {bounds}. a(x) :- b(x), {DEAR}."
            cluster.register(tenant, "q", rules)
        grow_by_100_cuts(cluster, "long", "short")
        cluster.write("s", insert={"e": [[-1]]})
        await_failure(cluster)
        position = cluster.write("s", insert={"e": numbers(100, 150)}, delete={"e": [[0]]})
        # A preview is of the latest cut, which has to have that write.
        register(cluster, "witness", "e(x)")
        assert are_served(cluster, position, "witness")
        report = preview(cluster, MEND)
        apply(cluster)
        assert are_served(cluster, position, "long", "short")
        assert counts(report) == [("long", 50, 1), ("short", 5, 0)] and not broken(report)


def test_a_mend_is_judged_by_the_room_that_a_tenants_other_queries_leave():
    """In the gap `o` goes from 100 rows to 600. `full` also has 700 of `f`, and `late` registers during the gap."""
    with cluster_with(NETWORK + "quotas.default.rows = 1000") as cluster:
        for tenant, view in ("full", "o"), ("full", "f"), ("early", "o"):
            register(cluster, tenant, f"{view}(x)", view)
        position = cluster.write("s", insert={"e": numbers(100), "f": numbers(700)})
        assert not ended(cluster, position, ["o", "f"], "full") and is_served(cluster, position, "o", "early")
        position = cluster.write("s", insert={"e": numbers(-1, 600)})
        await_failure(cluster)
        for view in "o", "f":
            register(cluster, "late", f"{view}(x)", view)
        assert is_served(cluster, position, "f", "late")
        cluster.ok("tenant:late", "DELETE", "/v1/queries/f")
        report = preview(cluster, MEND)
        apply(cluster)
        assert ended(cluster, position, ["o", "f"], "full") == ["o"]
        assert is_served(cluster, position, "o", "early") and is_served(cluster, position, "o", "late")
        assert counts(report) == [("early", 500, 0), ("late", 600, 0)] and broken(report) == [("full", "o")]


def test_a_mend_has_the_counts_of_queries_that_began_to_wait_after_the_failure():
    """`cheap` would run away over the rows before the failure, and `dear` needs many quotas for those since.

    `moved` reads a view that a revision points at the failed program.
    """
    network = NETWORK + 'views.moved = { from = "%s", public = true }\nquotas.default.work = 100000'

    def latest_cut_has_the_queries():
        # `why` answers 410 at a cut that lacks the query.
        cursor = cluster.ok("operator", "GET", "/v1/relations/s/f")["cursor"]
        return cluster.call("tenant:dear", "POST", "/v1/queries/q/why", {"row": [0], "cursor": cursor})[0] == 409

    with cluster_with(network % "s.f") as cluster:
        register(cluster, "moved", "moved(x)")
        assert are_served(cluster, cluster.write("s", insert={"e": [[9999]], "f": [[0], [1], [7000], [7001]]}), "moved")
        cluster.write("s", insert={"e": numbers(-1, 1500)}, delete={"e": [[9999]]})
        await_failure(cluster)
        position = cluster.write("s", insert={"f": [[2], [7002]]})
        assert are_served(cluster, position, "moved")
        apply(cluster, {"network.toml": network % "p.o"})
        register(cluster, "cheap", "o(x), x = 1. a(x) :- o(x), x > 5000, n = range(0, 100000000), n * (n + x) = 1")
        register(cluster, "dear", "o(x), o(y), x * y = x + y + 1")
        eventually(latest_cut_has_the_queries)
        report = preview(cluster, MEND)
        apply(cluster)
        assert are_served(cluster, position, "cheap", "dear", "moved")
        assert counts(report) == [("cheap", 1, 0), ("dear", 2, 0), ("moved", 1497, 3)] and not broken(report)


def test_a_mend_that_lowers_quotas_lists_each_query_that_may_end():
    """One revision mends `p`, lowers quotas, and puts a view behind `q`, which has failed.

    `room` has a query that is only beyond its lowered quota, and so still takes the room of one that waits.
    `leaves` has one that begins to wait, whose room another takes.
    `two` is beyond its quota with either of its queries, and both grow.
    """

    def network(moved, grown, default, others):
        return f"""{NETWORK}
            programs.q = {{ rules = "q.dl", inputs.e = "s.e", memory = "8MiB" }}
            views.moved = {{ from = "{moved}", public = true }}
            views.grown = {{ from = "{grown}", public = true }}
            quotas = {{ default.rows = {default}, leaves.rows = {others}, two.rows = {others} }}"""

    views = {
        "room": {"o": "o", "f": "f"},
        "leaves": {"moved": "moved", "grown": "grown"},
        "two": {"a": "grown", "b": "grown"},
    }
    with cluster_with(network("s.f", "s.g", 1000, 2000), {"q.dl": FAILING % -1}) as cluster:
        for tenant, queries in views.items():
            for name, view in queries.items():
                register(cluster, tenant, f"{view}(x)", name)
        position = cluster.write("s", insert={"e": numbers(100), "f": numbers(700), "g": numbers(500)})
        assert not any(ended(cluster, position, queries, tenant) for tenant, queries in views.items())
        apply(cluster, {"network.toml": network("s.f", "s.g", 1000, 650)})
        position = cluster.write("s", insert={"e": numbers(-1, 600)})
        await_failure(cluster, 0)
        await_failure(cluster, 1)
        report = preview(cluster, MEND | {"network.toml": network("q.o", "s.f", 650, 650)})
        apply(cluster)
        assert ended(cluster, position, ["o", "f"], "room") == ["o"]
        assert is_served(cluster, position, "grown", "leaves")
        assert ended(cluster, position, ["a", "b"], "two") == ["b"]
        inserts = [(it["tenant"], it["query"], it["inserts"]) for it in report["queries"]]
        assert inserts == [("leaves", "grown", 200), ("two", "a", 200)]
        assert broken(report) == [("room", "f"), ("room", "o"), ("two", "b")]


@pytest.mark.bug(281)
@pytest.mark.parametrize(("grown", "is_forgotten"), [("e", False), ("f", False), ("e", True)])
def test_the_query_that_is_listed_is_the_one_that_finds_no_room_after_the_failure(grown, is_forgotten):
    bodies = {"early": "o(x), x >= 1000", "late": "o(x), x >= 0, x < 1000", "steady": "f(x)"}
    with cluster_with(NETWORK + "quotas.t.rows = 100", {}, *["--retention", "1s"] * is_forgotten) as cluster:
        for name, body in bodies.items():
            register(cluster, "t", body, name)
        assert not ended(cluster, cluster.write("s", insert={"e": numbers(60)}), bodies)
        cluster.write("s", insert={"e": [[-1]]})
        await_failure(cluster)
        position = cluster.write("s", insert={grown: numbers(1000, 1050)})
        assert is_served(cluster, position, "steady")
        if is_forgotten:
            await_floor(cluster)
        report = preview(cluster, MEND)
        apply(cluster)
        assert ended(cluster, position, bodies) == ["late"]
        assert (broken(report), report.get("undecided")) == ([("t", "late")], None)
        position = cluster.write("s", delete={grown: numbers(1000, 1050)})
        eventually(lambda: not ended(cluster, position, bodies))
        assert sorted(read(cluster, position, "late")[1]["rows"]) == numbers(60)


@pytest.mark.bug(386)
def test_a_diff_is_from_before_the_failing_cut_while_a_copy_is_silent():
    """The gap is first logged at a later cut, and moves back once the other copy has replayed the one that fails."""
    with cluster_with(NETWORK.replace("8MiB", "32MiB")) as cluster:
        register(cluster, "t", "o(x)")
        assert is_served(cluster, cluster.write("s", insert={"e": numbers(60)}))
        cluster.signal("p-1", signal.SIGSTOP)
        cluster.write("s", insert={"e": [[-1], [60]]})
        await_failure(cluster)
        assert counts(preview(cluster, MEND)) == [("t", 1, 0)]
