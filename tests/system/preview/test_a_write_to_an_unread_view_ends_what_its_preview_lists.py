"""A write ends the queries that its preview lists, even if it also changes a view that no query reads."""

import pytest
from harness import Cluster
from harness.steps import ended

TENANTS, TEXTS = [f"t{n}" for n in range(8)], ["x" * 500 + str(n) for n in range(3000)]
FILES = {
    "s.dl": ".decl mine(t: symbol, s: symbol)\n" + "".join(f".decl all{t}(s: symbol)\n" for t in TENANTS),
    "network.toml": 'sources.s.schema = "s.dl"\nviews.mine = { from = "s.mine", tenant_column = "t" }\n'
    'quotas.default.memory = "1MiB"\n'
    + "".join(f'views.all{t} = {{ from = "s.all{t}", public = true }}\n' for t in TENANTS),
}


@pytest.mark.parametrize("case", [pytest.param("trigger", marks=pytest.mark.bug(291)), "control"])
@pytest.mark.slow
def test_a_write_to_an_unread_view_ends_the_queries_that_its_preview_lists(case):
    with Cluster(FILES) as cluster:
        listed, found = [], []
        for t in TENANTS:
            cluster.register(t, "q", f".decl q(n: number) .output q q(strlen(s)) :- all{t}(s).")
            if case == "control":
                cluster.register(t, "r", '.decl r(n: number) .output r r(1) :- mine(_, "none").')
            assert not ended(cluster, cluster.write("s", insert={f"all{t}": [["first"]]}), "q", t)
            write = {"insert": {f"all{t}": [[s] for s in TEXTS], "mine": [[t, s] for s in TEXTS]}}
            listed += [
                it["tenant"] for it in cluster.ok("operator", "POST", "/v1/ask", {"suppose": {"s": write}})["broken"]
            ]
            found += [t] * len(ended(cluster, cluster.write("s", **write), "q", t))
        assert found == listed, f"the previews listed {listed}, and the writes ended {found}"
