"""A tenant's return has a longer turn, which ends, and is for that cut alone. Only counted work decides here."""

import signal

import pytest
from harness import Cluster, eventually
from harness.steps import is_served, read, status

MAX = 2**63 - 1
LONG = 40_000_000
FILES = {
    "network.toml": """sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs = { e = "s.e", spin = "s.spin" }, tenant_turn = "0s" }
        views.o = { from = "p.o", tenant_column = "t" }""",
    "s.dl": ".decl e, spin(t: symbol, x: number)",
    "p.dl": """.decl e, spin, o(t: symbol, x: number) .input e, spin .output o
        o(t, x) :- e(t, x).
        o(t, 0) :- spin(t, x), i = range(0, x), i band 1 = 2.""",
}


@pytest.fixture
def cluster():
    with Cluster(FILES, "--replicas", 1) as cluster:
        for tenant in ("t", "big"):
            cluster.register(tenant, "q", ".decl a(x: number) .output a a(x) :- o(_, x).")
        assert is_served(cluster, cluster.write("s", insert={"e": [["t", 1]]}))
        yield cluster


@pytest.mark.bug(441)
def test_a_runaway_that_is_newer_than_the_trial_keeps_no_other_tenant_waiting(cluster):
    [program] = [node["name"] for node in cluster.nodes("program")]
    # The trial begins as soon as the others have that cut, and cannot end while the program stands still.
    assert is_served(cluster, cluster.write("s", insert={"spin": [["big", LONG]], "e": [["big", 7]]}))
    cluster.signal(program, signal.SIGSTOP)
    cluster.write("s", insert={"spin": [["big", MAX]]})
    cluster.signal(program, signal.SIGCONT)
    eventually(lambda: 'returning={"big"}' in cluster.log(), 60)
    position = cluster.write("s", insert={"e": [["t", 2]]})
    assert is_served(cluster, position, patience=90, timeout=2), "another tenant waits"
    assert status(cluster)["programs"][0].get("waiting_tenants")
    assert "takes too much work" not in cluster.log()

    position = cluster.write("s", clear=["spin"])
    assert read(cluster, position, tenant="big", patience=90, timeout=2)[1]["rows"] == [[7]]
    assert sorted(read(cluster, position)[1]["rows"]) == [[1], [2]]


@pytest.mark.bug(442)
def test_a_tenant_that_has_returned_is_set_aside_for_its_next_long_change(cluster):
    for n in (1, 2):
        position = cluster.write("s", insert={"spin": [["big", LONG + n]]})
        assert is_served(cluster, position, tenant="big", patience=90, timeout=2)
        assert cluster.log().count("keeps the other tenants waiting") >= n, "it has had a longer turn"
