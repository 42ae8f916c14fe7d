"""`explain` shows no tenant a source's row that a view of the same network gives to another tenant alone.

The view `peering` gives each row of `peering(owner, peer, note)` to its `owner`. A program tells each `peer` only
who peers with it, and that view has `explain`. The peer asks why, and why not. In the control the source says the
same of `owner` by its own `tenant_column`.
"""

import json
import subprocess

import pytest
from harness import Cluster

NETWORK = """[sources.s]
schema = "s.dl"
%s
[programs.p]
rules = "p.dl"
inputs.peering = "s.peering"
[views.peering]
from = "s.peering"
tenant_column = "owner"
[views.peered]
from = "p.peered"
tenant_column = "peer"
explain = true
"""
SCHEMA = ".decl peering(owner: symbol, peer: symbol, note: symbol)\n"
RULES = (
    SCHEMA + ".input peering .decl peered(peer: symbol, owner: symbol) .output peered peered(p, o) :- peering(o, p, _)."
)


@pytest.mark.bug(1116)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_explain_shows_no_row_of_another_tenants_view(trigger):
    cluster = Cluster(
        {"network.toml": NETWORK % ("" if trigger else 'tenant_column = "owner"'), "s.dl": SCHEMA, "p.dl": RULES}
    )
    checked = subprocess.run([cluster.binary, "check", cluster.folder / "network.toml"], capture_output=True, text=True)
    if checked.returncode != 0:
        assert "explain" in checked.stderr and "kept apart" in checked.stderr, checked.stderr
        return
    with cluster:
        cluster.register("globex", "q", ".decl q(owner: symbol) .output q q(o) :- peered(_, o).")
        gone = ["initech", "globex", "secret of initech"]
        cluster.write("s", insert={"peering": [["acme", "globex", "secret of acme"], gone]})
        cluster.write("s", delete={"peering": [gone]})
        direct = cluster.ok(
            "tenant:globex", "POST", "/v1/ask", {"rules": ".decl a(n: symbol) .output a a(n) :- peering(_, _, n)."}
        )
        assert direct["rows"] == []

        questions = {"row": ["acme"]}, {"row": ["initech"], "absent": True}
        nodes = [
            node
            for body in questions
            for node in cluster.ok("tenant:globex", "POST", "/v1/queries/q/why", body)["nodes"]
        ]
        leaked = [node["row"] for node in nodes if "secret of" in json.dumps(node)]
        assert not leaked, f"globex is shown {leaked}"
