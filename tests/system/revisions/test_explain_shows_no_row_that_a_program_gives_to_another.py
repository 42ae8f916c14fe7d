"""`explain` shows no tenant a source's row that the network gives to another tenant alone.

`peering(owner, peer, note)` is its owner's, and a view with `explain` tells each `peer` only who peers
with it. - `program`: the owners' view is not of the source, but of a program that copies or filters it. - `narrow`:
the owners' view is of the source. There is also a view by `peer`, but it lacks `note`, as it is a union with a
source that has no such column. In the control the only other view is of the source, by `owner`, and `check` refuses.
"""

import json
import subprocess

import pytest
from harness import Cluster

SCHEMA = ".decl peering(owner: symbol, peer: symbol, note: symbol)\n"
FILES = {
    "s.dl": SCHEMA,
    "old.dl": ".decl peering(owner: symbol, peer: symbol)",
    "p.dl": SCHEMA
    + ".input peering .decl peered(peer: symbol, owner: symbol) .output peered peered(p, o) :- peering(o, p, _).",
    "own.dl": SCHEMA
    + """.input peering .decl own(owner: symbol, peer: symbol, note: symbol) .output own
    own(o, p, n) :- peering(o, p, n), o != p.""",
}
NETWORK = """
sources.s = { schema = "s.dl", defaults.peering.note = "" }
programs.p = { rules = "p.dl", inputs.peering = "s.peering" }
views.peered = { from = "p.peered", tenant_column = "peer", explain = true }
"""
DIRECT = 'views.peering = { from = "s.peering", tenant_column = "owner" }\n'
CASES = {
    "program": """programs.own = { rules = "own.dl", inputs.peering = "s.peering" }
    views.peering = { from = "own.own", tenant_column = "owner" }""",
    "narrow": DIRECT
    + 'sources.old.schema = "old.dl"\nviews.peers = { from = ["old.peering", "s.peering"], tenant_column = "peer" }',
}


@pytest.mark.bug(1162)
@pytest.mark.parametrize("case", ["trigger-program", "trigger-narrow", "control"])
def test_explain_shows_no_row_that_a_program_gives_to_another(case):
    cluster = Cluster(FILES | {"network.toml": NETWORK + CASES.get(case.removeprefix("trigger-"), DIRECT)})
    checked = subprocess.run([cluster.binary, "check", cluster.folder / "network.toml"], capture_output=True, text=True)
    if checked.returncode != 0:
        assert "explain" in checked.stderr and "kept apart" in checked.stderr, checked.stderr
        return
    with cluster:
        cluster.register("globex", "q", ".decl q(owner: symbol) .output q q(o) :- peered(_, o).")
        cluster.write("s", insert={"peering": [["acme", "globex", "secret of acme"]]})
        for view in "peering", "peers":
            _, direct = cluster.call(
                "tenant:globex", "POST", "/v1/ask", {"rules": f".decl a(n: symbol) .output a a(n) :- {view}(_, _, n)."}
            )
            assert not direct.get("rows")

        nodes = cluster.ok("tenant:globex", "POST", "/v1/queries/q/why", {"row": ["acme"]})["nodes"]
        leaked = [node["row"] for node in nodes if "secret of" in json.dumps(node)]
        assert not leaked, f"globex is shown {leaked}"
