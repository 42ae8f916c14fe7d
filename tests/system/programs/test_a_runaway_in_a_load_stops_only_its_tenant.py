"""A tenant's runaway that a program first meets in a load stops only that tenant (what is left of bug 451).

With the trigger, the tenant `bad` has a row on which the program works without end. A backup is taken before the
program, which is paused, has come to that row. It then sets `bad` aside within seconds, and the tenant `t` is
served. The backup is restored, so the program loads all rows at once. Then `t` gets a new row.
"""

import signal

import pytest
from harness import Cluster
from harness.steps import is_served, run, status

FILES = {
    "network.toml": """sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs = { e = "s.e", spin = "s.spin" } }
        views.o = { from = "p.o", tenant_column = "t" }""",
    "s.dl": ".decl e, spin(t: symbol, x: number)",
    "p.dl": """.decl e, spin, o(t: symbol, x: number) .input e, spin .output o
        o(t, x) :- e(t, x).
        o(t, 0) :- spin(t, x), i = range(0, x), i band 1 = 2.""",
}


@pytest.mark.slow
@pytest.mark.parametrize(
    "trigger",
    [pytest.param(True, marks=pytest.mark.known_issue(451, match="another tenant waits")), False],
    ids=["trigger", "control"],
)
def test_a_runaway_in_a_load_stops_only_its_tenant(trigger):
    with Cluster(FILES, "--replicas", 1) as cluster:
        cluster.register("t", "q", ".decl a(x: number) .output a a(x) :- o(_, x).")
        assert is_served(cluster, cluster.write("s", insert={"e": [["t", 1]]}))
        (copy,) = cluster.nodes("program")
        cluster.signal(copy["name"], signal.SIGSTOP)
        cluster.write("s", insert={"spin": [["bad", 2**62 if trigger else 9]]})
        run(cluster, "backup", cluster.folder / "backup")
        cluster.signal(copy["name"], signal.SIGCONT)
        assert is_served(cluster, cluster.write("s", insert={"e": [["t", 3]]}), timeout=2)
        cluster.restore(cluster.folder / "backup")
        position = cluster.write("s", insert={"e": [["t", 2]]})
        assert is_served(cluster, position, patience=60, timeout=2), (
            f"another tenant waits: {status(cluster)['programs'][0]}"
        )
