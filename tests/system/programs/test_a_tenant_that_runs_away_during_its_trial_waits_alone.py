"""A tenant that writes a runaway while its trial runs keeps no other waiting."""

import time

import pytest
from harness import Cluster, eventually
from harness.steps import is_served, status

MAX = 2**63 - 1
LONG = 400_000_000
PATIENCE = 120
FILES = {
    "network.toml": """sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs = { e = "s.e", spin = "s.spin" } }
        views.o = { from = "p.o", tenant_column = "t" }""",
    "s.dl": ".decl e, spin(t: symbol, x: number)",
    "p.dl": """.decl e, spin, o(t: symbol, x: number) .input e, spin .output o
        o(t, x + 1) :- e(t, x).
        o(t, 0) :- spin(t, x), i = range(0, x), i band 1 = 2.""",
}


@pytest.mark.timeout(1200)
@pytest.mark.slow
@pytest.mark.parametrize(
    "trigger",
    [pytest.param(True, marks=pytest.mark.bug(441)), False],
    ids=["trigger", "control"],
)
def test_a_tenant_that_runs_away_during_its_trial_waits_alone(trigger):
    with Cluster(FILES) as cluster:

        def waiting():
            return status(cluster)["programs"][0].get("waiting_tenants")

        cluster.register("t", "q", ".decl a(x: number) .output a a(x) :- o(_, x).")
        assert is_served(cluster, cluster.write("s", insert={"e": [["t", 0]]}))
        eventually(lambda: all(it["health"] == "healthy" for it in status(cluster)["nodes"]))
        cluster.write("s", insert={"spin": [["bad", LONG]]})
        eventually(waiting, 60)
        time.sleep(0.7)  # Its trial has begun.
        if not trigger:
            eventually(lambda: not waiting(), 200)
        cluster.write("s", insert={"spin": [["bad", MAX]]})
        cut, n, longest = status(cluster)["cut"], 0, 0.0
        end = time.monotonic() + 60
        while time.monotonic() < end:
            n, began = n + 1, time.monotonic()
            served = is_served(cluster, cluster.write("s", insert={"e": [["t", n]]}), patience=PATIENCE, timeout=2)
            longest = max(longest, time.monotonic() - began)
            loads = cluster.log().count("loads again, as a return")
            assert served, f"another tenant has waited {longest:.0f} s; loads for a return: {loads}"
            time.sleep(0.3)
        print(f"longest wait {longest:.1f} s; runaway at {cut}; {waiting()}")
