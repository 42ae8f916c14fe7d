"""The first k of a group are cheap if the rule limits the count plus a constant. The control limits the bare count."""

import pytest
from harness import Cluster

SCORE = ".decl score(team: symbol, vm: number, s: number)\n"
HEAD = ".decl q(vm: number, rank: number) .output q\n"
PLUS = "q(vm, r) :- score(g, vm, s), r = 1 + count : { score(g, _, t), t > s }, r <= 3."
BARE = "q(vm, n + 1) :- score(g, vm, s), n = count : { score(g, _, t), t > s }, n < 3."
NETWORK = 'sources.s.schema = "s.dl"\nviews.score = { from = "s.score", public = true }\n'


@pytest.mark.parametrize(
    "rule",
    [
        pytest.param(PLUS, marks=pytest.mark.bug(351)),
        pytest.param(PLUS.replace("r <= 3", "r <= 3, s + 1 > 5"), marks=pytest.mark.bug(351)),
        BARE,
    ],
    ids=["trigger", "beside-other-arithmetic", "control"],
)
def test_a_rank_plus_a_constant_is_cheap(rule):
    with Cluster({"network.toml": NETWORK, "s.dl": SCORE}) as cluster:
        cluster.register("t", "q", HEAD + rule)
        position = cluster.write("s", insert={"score": [["red", n, n] for n in range(6000)]})
        status, answer = cluster.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}")
        assert status == 200, f"a query for three rows of 6,000 has ended: {answer}"
        assert sorted(answer["rows"]) == [[5997, 3], [5998, 2], [5999, 1]]
