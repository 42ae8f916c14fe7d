"""An explanation gives no value to an aggregate that has none, and shows no number that the compiler has made up.

`v = coalesce(AGGREGATE, -1)` gives -1 where the aggregate's target overflows, or one of its keys has no value. In the
controls it has a value.
"""

import pytest
from harness import Cluster

FILES = {
    "s.dl": ".decl vm(id: symbol, x: number) .decl b(id: symbol, y: number)",
    "network.toml": "sources.s.schema = 's.dl'\nviews.vm.from = 's.vm'\nviews.b.from = 's.b'\n",
}
# The aggregate, x and y in the trigger, and the value in the control.
CASES = {
    "target": ("sum 4 * y : b(id, y)", 1, 2**62, 4),
    "key": ("count : b(id, 1 / x)", 0, 1, 1),
    "key-and-target": ("sum 4 * y : { b(id, y), b(id, 1 / x) }", 0, 1, 4),
}


def ask(cluster, body, x=1, y=1):
    cluster.write("s", insert={"vm": [["a", x]], "b": [["a", y]]})
    cluster.ok("operator", "PUT", "/v1/queries/q", f".decl q(v: number) .output q q(v) :- vm(id, x), x >= 0, {body}.")
    return cluster.ok("operator", "GET", "/v1/queries/q/answer?at_least=s:1")["rows"]


def why(cluster, value, **how):
    return cluster.ok("operator", "POST", "/v1/queries/q/why", {"row": [value], **how})["nodes"]


@pytest.mark.bug(1194)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
@pytest.mark.parametrize("case", CASES)
def test_why_gives_no_value_to_an_aggregate_that_has_none(case, trigger):
    aggregate, x, y, value = CASES[case]
    x, y, value = (x, y, -1) if trigger else (1, 1, value)
    with Cluster(FILES) as cluster:
        assert ask(cluster, f"v = coalesce({aggregate}, -1)", x, y) == [[value]]
        for nodes in why(cluster, value), why(cluster, 77, absent=True):
            said = [node["value"] for node in nodes if node["kind"] == "aggregate"]
            assert said == ([] if trigger else [value]), nodes


@pytest.mark.bug(1194)
def test_why_not_shows_no_count_of_malformed_values():
    with Cluster(FILES) as cluster:
        assert ask(cluster, "v = 77, !b(id, range(2, 4) / x)", x=0) == []
        tests = [node["values"] for node in why(cluster, 77, absent=True) if node["kind"] == "failed_test"]
        assert tests == [[None]]
