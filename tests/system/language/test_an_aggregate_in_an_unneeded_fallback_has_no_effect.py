"""An aggregate in a fallback that is not needed has no effect.

`coalesce(json_number(d, "/total"), sum i : { i = range(0, n) })`, for a row that has `total`, and whose `n` is
10^12. The control has the bare `range(0, n)` as its fallback.
"""

import pytest
from harness import Cluster

FILES = {
    "s.dl": ".decl a(t: symbol, d: symbol, n: number)",
    "network.toml": "sources.s.schema = 's.dl'\nviews.a = { from = 's.a', tenant_column = 't' }\n"
    "quotas.default.memory = '16MiB'\n",
}


@pytest.mark.bug(1197)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_an_aggregate_in_an_unneeded_fallback_has_no_effect(trigger):
    fallback = "sum i : { i = range(0, n) }" if trigger else "range(0, n)"
    with Cluster(FILES) as cluster:
        cluster.write("s", insert={"a": [["t", '{"total":7}', 10**12]]})
        rule = f'q(v) :- a(_, d, n), v = coalesce(json_number(d, "/total"), {fallback}).'
        cluster.register("t", "q", ".decl q(v: number) .output q " + rule)
        status, answer = cluster.call("tenant:t", "GET", "/v1/queries/q/answer")
        assert (status, answer.get("rows")) == (200, [[7]]), answer.get("detail")
