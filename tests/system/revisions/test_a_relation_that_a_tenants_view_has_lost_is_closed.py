"""A relation that a revision has taken from a tenants' view is closed to `ask` at earlier cuts too.

The tenants' view is of `s.notes`, the operator's notes on them, by mistake. A revision points it at `s.other`.
Tenant a then asks at a cursor from before. In the control the view is public throughout.
"""

import json

import pytest
from harness import Cluster
from harness.steps import run

FILES = {"s.dl": ".decl notes, other(t: symbol, note: symbol)"}
NETWORK = 'sources.s.schema = "s.dl"\nviews.v = { from = "s.%s", %s }'
SECRET = "under investigation for fraud"


@pytest.mark.bug(1189)
@pytest.mark.parametrize("audience", ['tenant_column = "t"', "public = true"], ids=["trigger", "control"])
def test_a_relation_that_a_tenants_view_has_lost_is_closed(audience):
    question = {"rules": ".decl q(note: symbol) .output q q(n) :- v(_, n)."}
    with Cluster(FILES | {"network.toml": NETWORK % ("notes", audience)}) as cluster:
        cluster.write("s", insert={"notes": [["a", SECRET]]})
        cursor = cluster.ok("tenant:a", "POST", "/v1/ask", question)["cursor"]
        cluster.define({"network.toml": NETWORK % ("other", audience)})
        run(cluster, "apply", cluster.folder / "network.toml", "--break-queries")
        assert cluster.ok("tenant:a", "POST", "/v1/ask", question)["rows"] == []
        _, answer = cluster.call("tenant:a", "POST", "/v1/ask", question | {"cursor": cursor})
        assert SECRET not in json.dumps(answer), f"no view shows the note any more, and a gets {answer['rows']}"
