"""What has been taken from tenants is closed to their new queries at once, at any cut."""

import pytest
from harness import Cluster, eventually
from harness.steps import run

NETWORK = 'sources.s.schema = "s.dl"\nviews.ping = { from = "s.ping", public = true }\n'
NETWORK += 'views.item = { from = "s.item"%s }\n'
SCHEMA = ".decl item(t: symbol, text: symbol)\n.decl ping(n: number)\n"


@pytest.mark.bug(419)
@pytest.mark.parametrize("later", [', tenant_column = "t"', ""], ids=["trigger", "control"])
def test_a_narrowed_view_is_closed_to_new_questions(later):
    with Cluster({"s.dl": SCHEMA, "network.toml": NETWORK % ", public = true"}) as cluster:
        cluster.write("s", insert={"item": [["a", "own"], ["b", "private"]], "ping": [[1]]})
        ping = {"rules": ".decl q(n: number) .output q q(n) :- ping(n)."}
        cursor = eventually(lambda: (it := cluster.ok("tenant:a", "POST", "/v1/ask", ping))["rows"] and it["cursor"])
        cluster.define({"network.toml": NETWORK % later})
        run(cluster, "apply", cluster.folder / "network.toml", "--break-queries")
        question = {"rules": ".decl q(t: symbol, x: symbol) .output q q(t, x) :- item(t, x).", "cursor": cursor}
        status, answer = cluster.call("tenant:a", "POST", "/v1/ask", question)
        assert status != 200 or ["b", "private"] not in answer["rows"], f"tenant a gets {answer['rows']}"
