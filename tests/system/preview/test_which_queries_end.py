"""A preview lists the very queries that the revision ends, whatever the tenant's past."""

import pytest
from harness import Cluster
from harness.steps import apply, ended, preview

NETWORK = 'sources.s.schema = "s.dl"\nviews.v = { from = "s.%s", tenant_column = "t" }\nquotas.default.rows = 40'


@pytest.mark.bug(291)
@pytest.mark.parametrize("has_deleted_one", [True, False])
def test_a_preview_names_the_queries_that_end(has_deleted_one):
    with Cluster({"network.toml": NETWORK % "e", "s.dl": ".decl e, f(t: symbol, x: number)"}) as cluster:
        cluster.write("s", insert={"e": [["t", x] for x in range(9)], "f": [["t", x] for x in range(4, 34)]})
        for name in ["older"] * has_deleted_one + [*"abcd"]:
            if name == "c" and has_deleted_one:
                cluster.ok("tenant:t", "DELETE", "/v1/queries/older")
                assert not ended(cluster, cluster.write("s"), "ab")
            # Four of one shape would share a plan.
            cluster.register("t", name, f".decl a(x: number) .output a a(x) :- v(_, x){', x >= 0' * (name == 'd')}.")
            assert not ended(cluster, cluster.write("s"), [name])
        listed = sorted(it["query"] for it in preview(cluster, {"network.toml": NETWORK % "f"})["broken"])
        apply(cluster)
        assert ended(cluster, cluster.write("s"), "abcd") == listed, "other queries have ended than the preview listed"
