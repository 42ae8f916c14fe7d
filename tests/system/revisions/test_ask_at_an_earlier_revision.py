"""The operator's `ask` at a cursor is judged by that cut's revision. A tenant's cannot read a removed view."""

import pytest
from harness import Cluster
from harness.steps import apply

BASE, VIEW = 'sources.s.schema = "s.dl"\n', 'views.%s = { from = "s.item", public = true }\n'
RULES = ".decl q(n: number) .output q q(n) :- old(n)."


@pytest.mark.bug(419)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_ask_at_a_cursor_uses_that_cuts_revision(trigger):
    with Cluster({"s.dl": ".decl item(n: number)\n", "network.toml": BASE + VIEW % "old"}) as cluster:
        cluster.write("s", insert={"item": [[7]]})
        while not (before := cluster.ok("operator", "POST", "/v1/ask", {"rules": RULES}))["rows"]:
            pass
        apply(cluster, {"network.toml": BASE + VIEW % "new" + ("" if trigger else VIEW % "old")})
        status, after = cluster.call("operator", "POST", "/v1/ask", {"rules": RULES, "cursor": before["cursor"]})
        assert status == 200 and after["rows"] == [[7]], f"{status} {after}"
        status, _ = cluster.call("tenant:t", "POST", "/v1/ask", {"rules": RULES, "cursor": before["cursor"]})
        assert status == (400 if trigger else 200)
