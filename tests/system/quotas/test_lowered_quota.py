"""Lowering a quota takes away no query that is registered already."""

import pytest
from harness import Cluster, wait_for
from harness.steps import apply, await_floor, is_served, read

NETWORK = '[sources.s]\nschema = "s.dl"\n[views.v]\nfrom = "s.e"\ntenant_column = "t"\n[quotas.t]\nrows = %d\n'


@pytest.mark.bug(81)
@pytest.mark.slow
def test_a_query_that_does_not_grow_outlives_the_restart_of_an_evaluator():
    files = {"network.toml": NETWORK % 10_000, "s.dl": ".decl e(t: symbol, x: number)"}
    with Cluster(files, "--retention", "2s", "--shards", 1) as cluster:
        position = cluster.write("s", insert={"e": [["t", x] for x in range(500)]})
        cluster.register("t", "q", ".decl a(x: number) .output a a(x) :- v(_, x).")
        assert is_served(cluster, position)
        apply(cluster, {"network.toml": NETWORK % 100})
        for _ in range(2):
            await_floor(cluster)
        assert is_served(cluster, position)
        cluster.signal("query-0-1")
        assert not wait_for(lambda: not is_served(cluster, position), 15), read(cluster, position)
