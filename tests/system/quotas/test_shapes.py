"""Queries that differ only in their constants share a plan, and keep their own answers and failures."""

import pytest
from harness import Cluster
from harness.steps import ended

NETWORK = 'sources.s.schema = "s.dl"\nviews.n = { from = "s.n", tenant_column = "t" }\nquotas.default.work = 1_000_000'
FILES = {"s.dl": ".decl n(t: symbol, key: number, count: number)", "network.toml": NETWORK}
RULES = ".decl a(x: number) .output a a(k) :- n(_, k, count), k >= %d, k < %d, i = range(0, count), i * i = 0."


def test_a_runaway_ends_one_range_of_forty_and_the_others_outlast_a_restart():
    names = [f"q{n}" for n in range(40)]

    def check(position, offsets):
        assert ended(cluster, position, names) == ["q7"]
        for n, name in enumerate(names):
            if n != 7:
                rows = cluster.ok("tenant:t", "GET", f"/v1/queries/{name}/answer?at_least=s:{position}")["rows"]
                assert sorted(rows) == [[10 * n + offset] for offset in offsets]

    with Cluster(FILES) as cluster:
        for n, name in enumerate(names):
            cluster.register("t", name, RULES % (10 * n, 10 * n + 10))
        check(cluster.write("s", insert={"n": [["t", 10 * n, 1] for n in range(40)] + [["t", 75, 10**12]]}), [0])
        cluster.stop()
        cluster.start()
        check(cluster.write("s", insert={"n": [["t", 10 * n + 9, 1] for n in range(40)]}), [0, 9])


@pytest.mark.bug(293)
@pytest.mark.parametrize("price", ["$0", "$1"])
def test_a_constant_that_queries_have_in_common_means_itself(price):
    network = 'sources.s.schema = "s.dl"\nviews.priced = { from = "s.priced", tenant_column = "t" }'
    regions = ["eu", "us", "ap", "sa"]
    shapes = {
        "body": 'a(vm, p) :- priced(_, vm, "REGION", "PRICE"), priced(_, vm, "REGION", p).',
        "head": 'a(vm, "PRICE") :- priced(_, vm, "REGION", _).',
    }
    with Cluster(
        {"network.toml": network, "s.dl": ".decl priced(t: symbol, vm: symbol, r: symbol, p: symbol)"}
    ) as cluster:
        cluster.write("s", insert={"priced": [["t", f"vm-{region}", region, price] for region in regions]})
        for shape, rule in shapes.items():
            for region in regions:
                text = rule.replace("REGION", region).replace("PRICE", price)
                cluster.register("t", shape + region, f".decl a(vm: symbol, p: symbol) .output a {text}")
            for region in reversed(regions):
                answer = cluster.ok("tenant:t", "GET", f"/v1/queries/{shape}{region}/answer?at_least=s:1")
                assert answer["rows"] == [[f"vm-{region}", price]]
