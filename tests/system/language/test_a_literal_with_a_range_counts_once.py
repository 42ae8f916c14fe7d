"""Within an aggregate, a literal with a `range` only holds or does not. The control has it in a relation of its own."""

import pytest
from harness import Cluster
from harness.steps import read

FILES = {
    "network.toml": "sources.s.schema = 's.dl'\nviews.m = { from = 's.m', public = true }\n"
    "views.open = { from = 's.open', public = true }",
    "s.dl": ".decl m(vm: symbol, load: number) .decl open(vm: symbol, port: number)",
}


@pytest.mark.bug(495)
@pytest.mark.parametrize("literal", ["open(vm, range(20, 24))", "load < range(5, 9)"], ids=["atom", "test"])
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_range_in_a_test_counts_a_row_once(trigger, literal):
    body = f"{{ m(vm, load), {literal if trigger else 'holds(vm)'} }}"
    rules = f"""
        .decl holds(vm: symbol) holds(vm) :- m(vm, load), {literal}.
        .decl q(n: number, total: number) .output q q(n, total) :- n = count : {body}, total = sum load : {body}."""
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", rules)
        position = cluster.write("s", insert={"m": [["vm-1", 5]], "open": [["vm-1", 21], ["vm-1", 22]]})
        assert read(cluster, position)[1]["rows"] == [[1, 5]]
