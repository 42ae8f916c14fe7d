"""The preview of a mend counts from each query's last answer, also if another program had failed and has recovered."""

import pytest
from harness import Cluster, eventually
from harness.steps import FAILING, await_failure, failure, numbers, preview, read

NETWORK = """sources.s.schema = 's.dl'
programs.p = { rules = 'p.dl', inputs.e = 's.e', memory = '8MiB' }
programs.r = { rules = 'r.dl', inputs.e = 's.e', memory = '8MiB' }
views.vp = { from = 'p.o', public = true }
views.vr = { from = 'r.o', public = true }
"""
FILES = {"network.toml": NETWORK, "s.dl": ".decl e(x: number)", "p.dl": FAILING % -1, "r.dl": FAILING % -2}


@pytest.mark.bug(721)
def test_a_query_has_waited_since_a_gap_that_has_ended():
    with Cluster(FILES) as cluster:
        for name, body in ("one", "vp(x)"), ("both", "vp(x), vr(x)"), ("other", "vr(x)"):
            cluster.register("t", name, f".decl a(x: number) .output a a(x) :- {body}.")
        assert read(cluster, cluster.write("s", insert={"e": numbers(10)}), "both")[0] == 200
        cluster.write("s", insert={"e": [[-2], [10]]})
        await_failure(cluster, 1)
        cluster.write("s", insert={"e": [[-1], [11]]})
        await_failure(cluster, 0)
        position = cluster.write("s", delete={"e": [[-2], [0]]})
        eventually(lambda: not failure(cluster, 1))
        assert read(cluster, position, "other")[0] == 200
        told = preview(cluster, {"p.dl": FAILING % -3})
        counts = {it["query"]: (it["inserts"], it["deletes"]) for it in told["queries"]}
        assert counts == {"one": (1, 1), "both": (2, 1)} and "undecided" not in told
