"""A tenant that is set aside for a change that is merely long comes back. In the control it is not set aside.

A turn ends after both its time and its work. With a `tenant_turn` of 1 ms the work decides.
With 15,000 rows, a return has succeeded now and then.
"""

import pytest
from harness import Cluster, wait_for

ROWS = 50_000
SCHEMA = """.decl vm(t: symbol, vm: number)
.decl disk(t: symbol, vm: number, size: number)
.decl plan(t: symbol, size: number, name: number)
"""
RULES = """.input vm, disk, plan .decl fits(t: symbol, vm: number, name: number) .output fits
fits(t, v, p) :- vm(t, v), n = sum size : { disk(t, v, size) }, plan(t, n, p)."""
NETWORK = """sources.s.schema = "s.dl"
programs.p = { rules = "p.dl", inputs = { vm = "s.vm", disk = "s.disk", plan = "s.plan" }%s }
views.fits = { from = "p.fits", tenant_column = "t" }
"""


@pytest.mark.slow
@pytest.mark.parametrize(
    "trigger",
    [pytest.param(True, marks=pytest.mark.bug(321)), False],
    ids=["trigger", "control"],
)
def test_a_tenant_returns_after_a_long_change(trigger):
    network = NETWORK % (', tenant_turn = "1ms"' if trigger else ', tenant_turn = "10m"')
    with Cluster({"network.toml": network, "s.dl": SCHEMA, "p.dl": SCHEMA + RULES}) as cluster:
        cluster.register("acme", "q", ".decl q(name: number) .output q q(p) :- fits(_, 7, p).")
        assert cluster.ok("tenant:acme", "GET", "/v1/queries/q/answer")["rows"] == []
        rows = {
            "vm": [["acme", n] for n in range(ROWS)],
            "disk": [["acme", n, n] for n in range(ROWS)],
            "plan": [["acme", n, n] for n in range(ROWS)],
        }
        target = f"/v1/queries/q/answer?at_least=s:{cluster.write('s', insert=rows)}"
        has_come = wait_for(lambda: cluster.once("tenant:acme", "GET", target, timeout=5)[0] == 200, 120)
        stops = cluster.log().count("keeps the other tenants waiting")
        assert has_come, f"an acknowledged write is in no answer; the copies stopped for it {stops} times"
        assert cluster.ok("tenant:acme", "GET", target)["rows"] == [[7]]
