"""The preview of a mend counts from each query's last answer, also if another program had failed and has recovered."""

import pytest
from harness import Cluster, eventually
from harness.steps import FAILING, await_failure, failure, numbers, preview, read, status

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


@pytest.mark.bug(761)
def test_a_query_that_is_younger_than_a_gap_counts_whole_while_the_floor_passes_its_beginning():
    """The registry and the program drop that cut at different times."""
    with Cluster(FILES, "--retention", "2s") as cluster:
        cluster.write("s", insert={"e": numbers(10)})
        cluster.write("s", insert={"e": [[-1]]})
        await_failure(cluster, 0)
        cluster.register("t", "young", ".decl a(x: number) .output a a(x) :- vp(x).")
        goal = status(cluster)["cut"] + 4

        def is_right_and_past():
            told = preview(cluster, {"p.dl": FAILING % -3})
            assert [(it["query"], it["inserts"], it["deletes"]) for it in told["queries"]] == [("young", 10, 0)]
            return status(cluster)["floor"] >= goal

        eventually(is_right_and_past)
