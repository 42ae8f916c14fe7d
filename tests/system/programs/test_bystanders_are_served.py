"""Tenants whose facts fail a program keep no other tenant from its answers."""

import signal

import pytest
from harness import Cluster, eventually, wait_for
from harness.steps import failure, is_served, read, status

MAX = 2**63 - 1
FILES = {
    "network.toml": """sources.s.schema = "s.dl"
        programs.p = { rules = ["s.dl", "p.dl"], inputs = { e = "s.e", spin = "s.spin" } }
        views.o = { from = "p.o", tenant_column = "t" }""",
    "s.dl": ".decl e, spin(t: symbol, x: number)",
    "p.dl": """.input e, spin .decl o(t: symbol, x: number) .output o
        o(t, x + 1) :- e(t, x).
        o(t, 0) :- spin(t, x), i = range(0, x), i band 1 = 2.""",
}
QUERY = ".decl a(x: number) .output a a(x) :- o(_, x)."
NO_TURN = FILES | {"network.toml": FILES["network.toml"].replace("inputs", 'tenant_turn = "0s", inputs')}


def waiting(cluster):
    return {it["tenant"] for it in status(cluster)["programs"][0].get("waiting_tenants", [])}


def stop_a_copy(cluster):
    def healthy():
        return sum(it["role"] == "program" and it["health"] == "healthy" for it in status(cluster)["nodes"])

    eventually(lambda: healthy() == 2)
    cluster.signal("p-1", signal.SIGSTOP)


@pytest.mark.slow
@pytest.mark.parametrize(
    "tenants",
    [pytest.param(40, marks=pytest.mark.bug(334)), 15],
    ids=["trigger", "control"],
)
def test_however_many_tenants_fail_at_one_cut(tenants):
    with Cluster(FILES, "--replicas", 1) as cluster:
        cluster.register("t", "q", QUERY)
        assert is_served(cluster, cluster.write("s", insert={"e": [["t", 1]]}))
        position = cluster.write("s", insert={"e": [["t", 2], *([f"bad{n}", MAX] for n in range(tenants))]})
        eventually(lambda: failure(cluster) or is_served(cluster, position, patience=0, timeout=2), 120)
        assert not failure(cluster), "the program has failed for all"
        assert sorted(read(cluster, position)[1]["rows"]) == [[2], [3]]


@pytest.mark.slow
@pytest.mark.parametrize(
    "is_down",
    [pytest.param(True, marks=pytest.mark.bug(334)), False],
    ids=["trigger", "control"],
)
def test_while_one_copy_is_down(is_down):
    def healthy():
        return sum(it["role"] == "program" and it["health"] == "healthy" for it in status(cluster)["nodes"])

    with Cluster(FILES) as cluster:
        cluster.register("t", "q", QUERY)
        assert is_served(cluster, cluster.write("s", insert={"e": [["t", 1]]}))
        eventually(lambda: healthy() == 2)
        if is_down:
            cluster.signal("p-1", signal.SIGSTOP)
            eventually(lambda: healthy() == 1)
        assert is_served(cluster, cluster.write("s", insert={"e": [["t", 2]]}))
        position = cluster.write("s", insert={"e": [["t", 3]], "spin": [["bad", MAX]]})
        assert is_served(cluster, position, patience=15, timeout=2), "another tenant waits for the runaway"


@pytest.mark.bug(334)
@pytest.mark.timeout(600)
@pytest.mark.parametrize("count", [50, pytest.param(1500, marks=pytest.mark.slow)])
def test_all_tenants_that_overflow_at_one_cut_wait_alone_and_return(count):
    tenants = {f"bad{n}" for n in range(count)}
    with Cluster(FILES) as cluster:
        for tenant in ("t", "bad7"):
            cluster.register(tenant, "q", QUERY)
        bad = [[tenant, MAX] for tenant in tenants]
        position = cluster.write("s", insert={"e": [["t", 1], ["bad7", 6], *bad]})
        eventually(lambda: failure(cluster) or is_served(cluster, position, patience=0, timeout=2), 120)
        assert not failure(cluster) and waiting(cluster) == tenants

        position = cluster.write("s", delete={"e": bad})
        assert read(cluster, position)[1]["rows"] == [[2]]
        assert wait_for(lambda: not waiting(cluster), 400)
        assert read(cluster, position, tenant="bad7")[1]["rows"] == [[7]]


@pytest.mark.slow
@pytest.mark.bug(334)
@pytest.mark.timeout(400)
def test_however_many_tenants_run_away_at_one_cut():
    with Cluster(NO_TURN) as cluster:
        cluster.register("t", "q", QUERY)
        assert is_served(cluster, cluster.write("s", insert={"e": [["t", 1]]}))
        position = cluster.write("s", insert={"spin": [[f"bad{n}", MAX] for n in range(300)]})
        assert wait_for(lambda: is_served(cluster, position, patience=0, timeout=2), 200), "another tenant waits"
        assert not failure(cluster) and len(waiting(cluster)) == 300


@pytest.mark.bug(334)
@pytest.mark.parametrize("overflows", [[], [["worse", MAX]]], ids=["alone", "after an overflow"])
def test_a_tenant_that_runs_away_just_as_a_copy_stops_waits_alone(overflows):
    with Cluster(NO_TURN) as cluster:
        for tenant in ("t", "bad"):
            cluster.register(tenant, "q", QUERY)
        assert is_served(cluster, cluster.write("s", insert={"e": [["bad", 1]]}))
        stop_a_copy(cluster)
        cut = status(cluster)["cut"]
        cluster.write("s", insert={"e": [["t", 1], *overflows]})
        eventually(lambda: status(cluster)["cut"] > cut + 1)
        position = cluster.write("s", insert={"spin": [["bad", MAX]]})
        assert is_served(cluster, position, patience=60, timeout=2), "another tenant waits for the runaway"
        assert status(cluster)["programs"][0]["waiting_tenants"][0]["delayed_others"]

        cluster.signal("p-1", signal.SIGCONT)
        position = cluster.write("s", delete={"spin": [["bad", MAX]]}, insert={"spin": [["bad", 20_000_000]]})
        assert read(cluster, position, tenant="bad", patience=90, timeout=2)[1]["rows"] == [[2]]


@pytest.mark.bug(369)
@pytest.mark.parametrize("name", ["", "x" * 2000], ids=["empty", "long"])
@pytest.mark.parametrize("relation", ["e", "spin"], ids=["overflow", "runaway"])
def test_only_the_operator_waits_for_a_row_that_names_no_tenant(name, relation):
    def operators_rows(position, **how):
        code, body = cluster.call("operator", "GET", f"/v1/queries/q/answer?at_least=s:{position}", **how)
        return sorted(body["rows"]) if code == 200 else None

    behind = {
        "network.toml": NO_TURN["network.toml"].replace('"p.o"', '"r.r"')
        + '\nprograms.r = { rules = "r.dl", inputs.o = "p.o" }',
        "r.dl": ".decl o, r(t: symbol, x: number) .input o .output r r(t, x) :- o(t, x).",
    }
    with Cluster(FILES | behind) as cluster:
        cluster.register("t", "q", QUERY)
        cluster.ok("operator", "PUT", "/v1/queries/q", ".decl a(t: symbol, x: number) .output a a(t, x) :- o(t, x).")
        assert operators_rows(cluster.write("s", insert={"e": [["", 1], ["y" * 2000, 2]]}))
        cluster.write("s", insert={"e": [["t", 3]]})
        position = cluster.write("s", insert={relation: [[name, MAX]]})
        assert is_served(cluster, position, patience=45, timeout=2), "a tenant waits for a row that is nobody's"
        assert "the rows that name no tenant" in cluster.cli("status").stdout
        assert operators_rows(position, patience=0, timeout=2) is None

        position = cluster.write("s", delete={relation: [[name, MAX]]})
        assert operators_rows(position, patience=60, timeout=2) == [["", 2], ["t", 4], ["y" * 2000, 3]]


@pytest.mark.slow
@pytest.mark.bug(371)
@pytest.mark.timeout(300)
def test_the_trial_of_a_runaway_does_not_keep_another_tenant_from_returning():
    """With so much `memory`, that trial runs out of work only after many minutes."""
    network = NO_TURN["network.toml"].replace("inputs", 'memory = "1024GiB", inputs')
    with Cluster(FILES | {"network.toml": network}, "--replicas", 1) as cluster:
        cluster.register("t", "q", QUERY)
        assert is_served(cluster, cluster.write("s", insert={"e": [["t", 1]]}))
        cluster.write("s", insert={"spin": [["bad", MAX]]})
        eventually(lambda: waiting(cluster), 60)
        position = cluster.write("s", insert={"spin": [["t", 300_000_000]]})
        assert is_served(cluster, position, patience=200, timeout=2), "a long change waits for the runaway's trial"


@pytest.mark.known_issue(334, match="the program has failed for all")
def test_even_if_over_4096_tenants_overflow():
    with Cluster(FILES, "--replicas", 1) as cluster:
        cluster.register("t", "q", QUERY)
        position = cluster.write("s", insert={"e": [["t", 1], *([f"bad{n}", MAX] for n in range(4097))]})
        eventually(lambda: failure(cluster) or is_served(cluster, position, patience=0, timeout=2), 120)
        assert not failure(cluster), "the program has failed for all"
