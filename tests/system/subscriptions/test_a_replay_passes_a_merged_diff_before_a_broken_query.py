"""With `hold_above`, a replay passes a merged diff, though a revision has since broken one of its queries.

One query overflows for a moment, which makes the merged diff. The revision removes the view of the other, which is then
replaced. In the control the view stays.
"""

import cutwater
import pytest
from harness import Cluster, events, eventually
from harness.steps import run

NETWORK = """sources.s.schema = "s.dl"
views.e = { from = "s.e", public = true }
"""
OLD_VIEW = 'views.old = { from = "s.e", public = true }'
HEAD = ".decl q(n: number) .output q "
PATH = "/v1/subscriptions/x"


@pytest.mark.bug(1103)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_replay_passes_a_merged_diff_before_a_broken_query(trigger):
    with Cluster({"s.dl": ".decl e(n: number)", "network.toml": NETWORK + OLD_VIEW}) as cluster:
        cluster.register("t", "a", HEAD + "q(n * n) :- e(n).")
        cluster.register("t", "b", HEAD + "q(n) :- old(n).")
        cluster.ok("tenant:t", "PUT", PATH, {"queries": ["a", "b"], "hold_above": 1000})
        with cluster.open("tenant:t", "GET", PATH + "/events") as response:
            cluster.ok("tenant:t", "POST", PATH + "/acks", {"cursor": next(events(response))[1]})

        cluster.write("s", insert={"e": [[2**62]]})
        assert cluster.call("tenant:t", "GET", "/v1/queries/a/answer")[0] == 409
        cluster.write("s", delete={"e": [[2**62]]}, insert={"e": [[2]]})
        eventually(lambda: cluster.call("tenant:t", "GET", "/v1/queries/a/answer")[0] == 200)

        view = 'views.new = { from = "s.e", public = true }\n'
        cluster.define({"network.toml": NETWORK + view + ("" if trigger else OLD_VIEW)})
        run(cluster, "apply", cluster.folder / "network.toml", "--break-queries")
        cluster.ok("tenant:t", "PUT", "/v1/queries/b?replace=true", HEAD + "q(n) :- new(n).")
        position = cluster.write("s", insert={"e": [[3]]})

        refusals = []
        for _ in range(3):
            try:
                stream = cutwater.Client(cluster.urls(), cluster.token("tenant:t")).subscribe("x")
                next(event for event in stream if event.positions["s"] == position)
                return stream.close()
            except cutwater.Refused as refusal:
                refusals.append(f"{refusal.code}: {refusal}")
        pytest.fail(str(refusals))
