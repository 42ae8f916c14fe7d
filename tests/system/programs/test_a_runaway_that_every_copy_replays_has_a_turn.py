"""A tenant that runs away waits alone, though the program restarts before it has come to that cut."""

import signal

import pytest
from harness import Cluster
from harness.steps import is_served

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


@pytest.mark.known_issue(451, match="another tenant waits")
def test_a_runaway_that_every_copy_replays_has_a_turn():
    with Cluster(FILES, "--replicas", 1) as cluster:
        for view in "e", "o":
            cluster.register("t", view, f".decl a(x: number) .output a a(x) :- {view}(_, x).")
        assert is_served(cluster, cluster.write("s", insert={"e": [["t", 1]]}), "o")
        cluster.signal("p-0", signal.SIGSTOP)
        position = cluster.write("s", insert={"spin": [["big", 2**63 - 1]]})
        assert is_served(cluster, position, "e")
        cluster.signal("p-0")
        assert is_served(cluster, position, "o", patience=10, timeout=2), "another tenant waits"
