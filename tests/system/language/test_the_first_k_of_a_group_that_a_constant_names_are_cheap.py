"""The first k of a group are cheap in a query that names the group by a constant. The control uses a variable."""

import pytest
from harness import Cluster

SCORE = ".decl score(team: symbol, vm: number, s: number)\n"
HEAD = ".decl q(vm: number) .output q\n"
TWICE = 'q(vm) :- score("red", vm, s), count : { score("red", _, t), t > s } < 3.'
ONCE = 'q(vm) :- score(team, vm, s), team = "red", count : { score(team, _, t), t > s } < 3.'
NETWORK = """sources.s.schema = "s.dl"
programs.p = { rules = "p.dl", inputs.score = "s.score", memory = "16MiB" }
views.score = { from = "s.score", public = true }
views.top = { from = "p.q", public = true }
"""


@pytest.mark.bug(350)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_the_first_k_of_a_group_that_a_constant_names_are_cheap(trigger):
    with Cluster({"network.toml": NETWORK, "s.dl": SCORE, "p.dl": SCORE + ".input score\n" + HEAD + TWICE}) as cluster:
        cluster.register("other", "q", HEAD + "q(vm) :- top(vm).")
        cluster.register("t", "q", HEAD + (TWICE if trigger else ONCE))
        position = cluster.write("s", insert={"score": [["red", n, n] for n in range(6000)]})
        target, top = f"/v1/queries/q/answer?at_least=s:{position}", [[5997], [5998], [5999]]
        assert sorted(cluster.ok("tenant:other", "GET", target)["rows"]) == top
        status, answer = cluster.call("tenant:t", "GET", target)
        assert status == 200, f"a query for three rows of 6,000 has ended: {answer}"
        assert sorted(answer["rows"]) == top
