"""The latest version of each resource, in a group that a constant also names, fits the quotas that its pairs fit.

2,000 resources have one version or two. One resource with 2,000 versions should fit as well.
"""

import pytest
from harness import Cluster
from harness.steps import read

RULE = """.decl o(r: number, v: number) .output o
o(r, v) :- ver(_, r, "prod", v), count : { ver(_, r, "prod", u), u > v } < 1."""


def latest(quota, versions):
    view = 'views.ver = { from = "s.ver", tenant_column = "t" }'
    files = {
        "s.dl": ".decl ver(t: symbol, r: number, env: symbol, v: number)\n",
        "network.toml": f'sources.s.schema = "s.dl"\n{view}\nquotas.t.{quota}\n',
    }
    with Cluster(files) as cluster:
        cluster.register("t", "q", RULE)
        status, answer = read(cluster, cluster.write("s", insert={"ver": [["t", r, "prod", v] for r, v in versions]}))
    assert status == 200, answer
    return answer["rows"]


@pytest.mark.bug(1472)
@pytest.mark.parametrize("quota", ['memory = "500KiB"', "rows = 6000"], ids=["memory", "rows"])
def test_many_small_groups_take_no_more_than_their_pairs(quota):
    assert len(latest(quota, [(r, v) for r in range(2000) for v in range(1 + (r % 10 == 0))])) == 2000


@pytest.mark.known_issue(1500, match="`rows`")
def test_a_large_group_is_not_paired():
    assert latest("rows = 100_000", [(0, v) for v in range(2000)]) == [[0, 1999]]
