"""A quota that is lowered in the file of a cluster on one host ends no query that has not grown, as with `apply`."""

import pytest
from harness import Cluster

NETWORK = 'sources.s.schema = "s.dl"\nviews.item = { from = "s.item", public = true }\n'
FILES = {"s.dl": ".decl item(n: number)\n", "network.toml": NETWORK}


@pytest.mark.bug(344)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_quota_that_is_lowered_at_a_restart_ends_no_query(trigger):
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", ".decl q(a: number, b: number)\n.output q\nq(a, b) :- item(a), item(b).")
        cluster.write("s", insert={"item": [[n] for n in range(50)]})
        cursor = cluster.ok("tenant:t", "GET", "/v1/queries/q/answer?at_least=s:1")["cursor"]
        cluster.ok("tenant:t", "POST", "/v1/acks", {"queries": ["q"], "cursor": cursor})

        cluster.define({"network.toml": NETWORK + "quotas.t.rows = 1000\n"})
        if not trigger:
            assert cluster.cli("apply", cluster.folder / "network.toml").returncode == 0
        cluster.stop()
        cluster.start()

        status, answer = cluster.call("tenant:t", "GET", "/v1/queries/q/answer")
        resumed = cluster.open("tenant:t", "GET", f"/v1/watch?queries=q&after={cursor}").status
        assert (status, resumed) == (200, 200), f"the cursor gets {resumed}, and the answer: {answer.get('detail')}"
        assert len(answer["rows"]) == 2500
