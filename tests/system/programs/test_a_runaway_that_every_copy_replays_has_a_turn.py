"""A tenant that runs away waits alone, though the program restarts before it has come to that cut."""

import signal

import pytest
from harness import Cluster, eventually
from harness.steps import is_served
from harness.stored import Stored

FILES = {
    "network.toml": """sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs = { e = "s.e", spin = "s.spin" }, tenant_turn = "0s" }
        views.e = { from = "s.e", tenant_column = "t" }
        views.o = { from = "p.o", tenant_column = "t" }""",
    "s.dl": ".decl e, spin(t: symbol, x: number)",
    "p.dl": """.decl e, spin, o(t: symbol, x: number) .input e, spin .output o
        o(t, x) :- e(t, x).
        o(t, 0) :- spin(t, x), i = range(0, x), i band 1 = 2.""",
}


def replay_a_spin(cluster, tenant, length):
    """Writes a row that every copy first meets in a replay, and returns its position."""
    for view in "e", "o":
        cluster.register("t", view, f".decl a(x: number) .output a a(x) :- {view}(_, x).")
    assert is_served(cluster, cluster.write("s", insert={"e": [["t", 1]]}), "o")
    copies = [node["name"] for node in cluster.nodes("program")]
    for copy in copies:
        cluster.signal(copy, signal.SIGSTOP)
    position = cluster.write("s", insert={"spin": [[tenant, length]], "e": [["t", 2]]})
    assert is_served(cluster, position, "e")
    for copy in copies:
        cluster.signal(copy)
    return position


@pytest.mark.bug(451)
@pytest.mark.parametrize("flags", [["--replicas", 1], []], ids=["one copy", "two copies"])
def test_a_runaway_that_every_copy_replays_has_a_turn(flags):
    with Cluster(FILES, *flags) as cluster:
        position = replay_a_spin(cluster, "big", 2**63 - 1)
        assert is_served(cluster, position, "o", timeout=2), "another tenant waits"


def test_a_long_cut_that_was_served_before_there_were_permits_has_no_turn():
    def resume():
        with cluster.open("tenant:t", "GET", f"/v1/watch?queries=o&after={cluster.served['cursor']}") as watch:
            return watch.status != 503 and watch.status

    with Stored("language/format10-long-cut") as cluster:
        assert is_served(cluster, cluster.write("s", insert={"e": [["t", 3]]}), "o")
        assert "keeps the other tenants waiting" not in cluster.log()
        assert eventually(resume) == 200
