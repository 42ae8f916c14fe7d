"""Once a view is no longer public, no new question of a tenant gets its rows, at any cut. That holds for `why` as for
`ask`.

The view `nic` is public by mistake, and the view `mine`, which has `explain`, is derived from it. The operator mends
that with one revision: `nic` is gone, and `mine` comes from a relation that has the tenant. Tenant a then asks `why
--absent` at a cursor from before. In the control, the revision also turns `explain` off.
"""

import json

import pytest
from harness import Cluster
from harness.steps import apply

SCHEMA = """.decl block(t: symbol, lo: number, hi: number) .decl nic(vm: symbol, ip: number)
.decl own_nic(t: symbol, vm: symbol, ip: number)"""
RULES = f"""{SCHEMA} .decl mine(t: symbol, vm: symbol) .input block, %s .output mine
mine(t, vm) :- block(t, lo, hi), %s, lo <= ip, ip <= hi."""
NETWORK = """
sources.s.schema = "s.dl"
programs.p = { rules = "p.dl", inputs = ["s.*"] }
views.mine = { from = "p.mine", tenant_column = "t", explain = %s }
"""
PUBLIC = 'views.nic = { from = "s.nic", public = true }'


@pytest.mark.bug(1011)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_view_that_is_no_longer_public_is_closed_to_explanations(trigger):
    files = {"s.dl": SCHEMA, "p.dl": RULES % ("nic", "nic(vm, ip)"), "network.toml": NETWORK % "true" + PUBLIC}
    with Cluster(files) as cluster:
        cluster.register("a", "q", ".decl q(vm: symbol) .output q q(vm) :- mine(_, vm).")
        cluster.write("s", insert={"block": [["a", 0, 9]], "nic": [["vm-of-a", 1], ["vm-of-b", 4242]]})
        cursor = cluster.ok("tenant:a", "GET", "/v1/queries/q/answer")["cursor"]

        apply(
            cluster, {"p.dl": RULES % ("own_nic", "own_nic(t, vm, ip)"), "network.toml": NETWORK % str(trigger).lower()}
        )
        ask = {"rules": ".decl q(ip: number) .output q q(ip) :- nic(_, ip).", "cursor": cursor}
        assert cluster.call("tenant:a", "POST", "/v1/ask", ask)[0] == 400

        for question in ({"row": ["vm-of-b"]}, {"program": "p", "relation": "mine", "row": ["a", None]}):
            _, answer = cluster.call(
                "tenant:a", "POST", "/v1/queries/q/why", question | {"absent": True, "cursor": cursor}
            )
            leaks = [node for node in answer.get("nodes", []) if 4242 in node.get("values", []) + node["row"]]
            assert not leaks, f"after `nic` was closed, tenant a gets b's address: {json.dumps(leaks)}"
