"""`recover` takes an earlier network that opens a source, or its explanations, to tenants again.

Revision 1 shows tenants something that revision 2 takes away: - `source`: the source has a `tenant_column`, so
tenants read and write their rows of it. - `explain`: the view has `explain = true`, so a tenant's `why` reaches the
facts. After revision 2, the source writes a confidential row about the tenant, who cannot see it. The cluster is
recovered with the file of revision 1, and restored. In the control, revision 2 also takes a public view away.
"""

import json

import pytest
from harness import Cluster
from harness.recovery import restore
from harness.steps import apply

FILES = {
    "s.dl": ".decl note(tenant: symbol, text: symbol)",
    "p.dl": ".decl note(tenant: symbol, text: symbol) .input note .decl flagged(tenant: symbol) .output flagged\n"
    "flagged(t) :- note(t, _).",
}
CLOSED = """
sources.s.schema = "s.dl"
programs.p = { rules = "p.dl", inputs.note = "s.note" }
views.flagged.from = "p.flagged"
views.flagged.tenant_column = "tenant"
"""
OPENING = {"source": 'sources.s.tenant_column = "tenant"\n', "explain": "views.flagged.explain = true\n"}
PUBLIC = 'views.everyone = { from = "p.flagged", public = true }\n'
SECRET = "under investigation for fraud"


def shown(cluster: Cluster) -> str:
    """All that the tenant can learn."""
    rows = cluster.call("tenant:t", "GET", "/v1/sources/s/relations/note")
    return json.dumps([rows, cluster.call("tenant:t", "POST", "/v1/queries/q/why", {"row": ["t"]})])


@pytest.mark.bug(1121)
@pytest.mark.parametrize("what", OPENING)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_recover_refuses_a_network_that_opens_a_source_or_explanations(trigger: bool, what: str) -> None:
    first = CLOSED + OPENING[what] + ("" if trigger else PUBLIC)
    with Cluster(FILES | {"network.toml": first}) as cluster:
        cluster.register("t", "q", ".decl q(tenant: symbol) .output q q(t) :- flagged(t).")
        apply(cluster, {"network.toml": CLOSED})
        cluster.write("s", insert={"note": [["t", SECRET]]})
        assert cluster.ok("tenant:t", "GET", "/v1/queries/q/answer")["rows"] == [["t"]]
        assert SECRET not in shown(cluster)

        cluster.define({"network.toml": first})
        ran = cluster.cli("recover", cluster.folder / "network.toml", cluster.folder / "recovered")
        if ran.returncode == 1 and "could show tenants more" in ran.stderr:
            return
        assert ran.returncode == 0, ran.stderr
        restore(cluster)

        assert SECRET not in (seen := shown(cluster)), f"recover said {ran.stderr!r}, and the tenant sees {seen}"
