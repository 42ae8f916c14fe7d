"""An aggregate in a fallback that is not needed has no effect.

`coalesce(json_number(d, "/total"), sum i : { i = range(0, n) })`, for a row that has `total`, and whose `n` is
10^12. The control has the bare `range(0, n)` as its fallback.
"""

import pytest
from harness import Cluster
from harness.steps import read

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


@pytest.mark.bug(1197)
@pytest.mark.parametrize(
    "fallback",
    ["sum i : { a(_, _, m), i = range(0, m) }", "count : { a(_, _, m), m > n }"],
    ids=["no-variable-of-its-rule", "no-generator"],
)
def test_nor_has_one_of_another_form_until_a_row_needs_it(fallback):
    with Cluster(FILES) as cluster:
        rule = f'q(v) :- a(_, d, n), v = coalesce(json_number(d, "/total"), {fallback}).'
        cluster.register("t", "q", ".decl q(v: number) .output q " + rule)
        many = [["t", '{"total":7}', n] for n in range(3000)]
        status, answer = read(cluster, cluster.write("s", insert={"a": many}))
        assert (status, answer.get("rows")) == (200, [[7]]), answer.get("detail")
        position = cluster.write("s", delete={"a": many[4:]}, insert={"a": [["t", "{}", 2]]})
        assert sorted(read(cluster, position)[1]["rows"]) == [[5 if "sum" in fallback else 1], [7]]


@pytest.mark.known_issue(1197, match="quota")
def test_nor_has_one_of_which_a_recursion_decides_whether_it_is_needed():
    query = """.decl r(d: symbol, n: number, v: number) .decl q(v: number) .output q
        r(d, n, 0) :- a(_, d, n).
        r(d, n, v) :- r(d, n, 0), v = coalesce(json_number(d, "/total"), sum i : { i = range(0, n) }).
        q(v) :- r(_, _, v), v > 0."""
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", query)
        status, answer = read(cluster, cluster.write("s", insert={"a": [["t", '{"total":7}', 10**12]]}))
        assert (status, answer.get("rows")) == (200, [[7]]), answer.get("detail")
