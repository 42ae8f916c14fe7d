"""A copy that replays a tenant's runaway keeps no other tenant waiting."""

import time

import pytest
from harness import Cluster, eventually
from harness.steps import is_served, status

FILES = {
    "network.toml": """sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs = { e = "s.e", spin = "s.spin" }, tenant_turn = "0s" }
        views.o = { from = "p.o", tenant_column = "t" }""",
    "s.dl": ".decl e, spin(t: symbol, x: number)",
    "p.dl": """.decl e, spin, o(t: symbol, x: number) .input e, spin .output o
        o(t, x) :- e(t, x).
        o(t, 0) :- spin(t, x), i = range(0, x), i band 1 = 2.""",
}


@pytest.mark.timeout(500)
@pytest.mark.bug(448)
@pytest.mark.slow
@pytest.mark.parametrize("kills", [True, False], ids=["trigger", "control"])
def test_a_runaway_waits_alone_though_a_copy_restarts(kills):
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", ".decl a(x: number) .output a a(x) :- o(_, x).")
        assert is_served(cluster, cluster.write("s", insert={"e": [["t", 1]]}))
        assert is_served(cluster, cluster.write("s", insert={"spin": [["big", 40_000_000]]}))
        cluster.write("s", insert={"spin": [["big", 2**63 - 1]]})
        eventually(lambda: 'returning={"big"}' in cluster.log(), 90)
        if kills:
            cluster.signal("p-0")
        began, position = time.monotonic(), cluster.write("s", insert={"e": [["t", 2]]})
        served = is_served(cluster, position, patience=60, timeout=2)
        print(f"waited {time.monotonic() - began:.1f} s")
        assert served, f"another tenant waits: {status(cluster)['programs']}"


@pytest.mark.bug(448)
@pytest.mark.slow
@pytest.mark.parametrize("rows", [0, 100_000])
def test_a_copy_that_restarts_within_a_turn_leaves_the_runaway_too(rows):
    with Cluster(FILES | {"network.toml": FILES["network.toml"].replace('"0s"', '"2s"')}) as cluster:
        cluster.register("t", "q", ".decl a(x: number) .output a a(x) :- o(_, x).")
        assert is_served(cluster, cluster.write("s", insert={"e": [["t", 1]]}))
        cluster.write("s", insert={"spin": [["big", 2**63 - 1]], "e": [["big", n * 3**29] for n in range(rows)]})
        time.sleep(1)
        cluster.signal("p-0")
        position = cluster.write("s", insert={"e": [["t", 2]]})
        assert is_served(cluster, position, patience=30, timeout=2), "another tenant waits"
        cut = status(cluster)["cut"]
        eventually(
            lambda: all((it["cut"] or 0) > cut for it in status(cluster)["nodes"] if it["role"] == "program"), 30
        )
