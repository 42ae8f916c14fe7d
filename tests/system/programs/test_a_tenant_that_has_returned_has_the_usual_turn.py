"""A tenant's longer turn is for its return alone."""

import time

import pytest
from harness import Cluster, eventually
from harness.steps import is_served, status

MAX = 2**63 - 1
LONG = 400_000_000
FILES = {
    "network.toml": """sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs = { e = "s.e", spin = "s.spin" } }
        views.o = { from = "p.o", tenant_column = "t" }""",
    "s.dl": ".decl e, spin(t: symbol, x: number)",
    "p.dl": """.decl e, spin, o(t: symbol, x: number) .input e, spin .output o
        o(t, x + 1) :- e(t, x).
        o(t, 0) :- spin(t, x), i = range(0, x), i band 1 = 2.""",
}


@pytest.mark.timeout(600)
@pytest.mark.slow
@pytest.mark.parametrize(
    "runaway",
    [pytest.param("big", marks=pytest.mark.bug(442)), "other"],
    ids=["trigger", "control"],
)
def test_a_tenant_that_has_returned_has_the_usual_turn(runaway):
    with Cluster(FILES) as cluster:
        for tenant in ("t", "big"):
            cluster.register(tenant, "q", ".decl a(x: number) .output a a(x) :- o(_, x).")
        assert is_served(cluster, cluster.write("s", insert={"e": [["t", 0]]}))
        eventually(lambda: all(it["health"] == "healthy" for it in status(cluster)["nodes"]))
        position = cluster.write("s", insert={"spin": [["big", LONG]]})
        eventually(lambda: status(cluster)["programs"][0].get("waiting_tenants"), 60)
        began = time.monotonic()
        eventually(lambda: 'returning={"big"}' in cluster.log(), 200)
        trial = time.monotonic() - began
        eventually(lambda: is_served(cluster, position, tenant="big", patience=0, timeout=2), 200)
        assert is_served(cluster, cluster.write("s", insert={"e": [["t", 1]]}))
        time.sleep(8)  # The other copy has returned it too.
        eventually(lambda: all(it["health"] == "healthy" for it in status(cluster)["nodes"]))
        change = {"insert": {"spin": [[runaway, MAX]]}}
        if runaway == "other":
            # The program loads again without the runaway, which takes as long as the rows of `big` do.
            position, began = cluster.append("s", **change), time.monotonic()
            eventually(lambda: status(cluster)["programs"][0].get("waiting_tenants"), 200)
            assert time.monotonic() - began < 10, "the runaway has had a longer turn"
            assert is_served(cluster, position, patience=200, timeout=2)
            assert time.monotonic() - began < 10 + trial, "another tenant waited for more than a turn and a load"
            assert is_served(cluster, position, tenant="big"), "the load has set `big` aside"
            # With nothing long to load, the whole wait has that limit.
            position = cluster.write("s", delete={"spin": [["big", LONG], ["other", MAX]]})
            assert is_served(cluster, position, tenant="big", patience=200, timeout=2)
            eventually(lambda: not status(cluster)["programs"][0].get("waiting_tenants"), 200)
            change = {"insert": {"spin": [["third", MAX]]}}
        position, began = cluster.append("s", **change), time.monotonic()
        assert is_served(cluster, position, patience=200, timeout=2)
        print(took := time.monotonic() - began)
        assert took < 10, f"another tenant waited {took:.0f} s, at a tenant_turn of 1 s"
