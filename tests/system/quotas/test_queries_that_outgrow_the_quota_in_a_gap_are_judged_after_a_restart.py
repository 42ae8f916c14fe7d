"""A tenant is held to its quota when a gap ends, although both its evaluators have restarted within that.

It may have 1,000 rows. `waits` reads a program, and `goes_on` a source. While the program has failed, the facts grow
to 700 rows for each. Both evaluators restart, with their folders or without, and the program is then repaired.
"""

import shutil
import signal
import tempfile
from pathlib import Path

import pytest
from harness import Cluster, eventually
from harness.steps import await_failure, await_floor, ended, is_served, numbers

FILES = {
    "s.dl": ".decl e, f, bad(n: number)",
    "p.dl": ".decl e, bad, o(n: number) .input e, bad .output o o(n) :- e(n). o(n * n) :- bad(n).",
    "network.toml": """sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs = "s.*" }
        views.o = { from = "p.o", public = true }
        views.f = { from = "s.f", public = true }
        quotas.t.rows = 1000""",
}
BAD = {"bad": [[2**62]]}


@pytest.mark.parametrize("first", [10, 700], ids=["both-grow", "the-other-grows"])
@pytest.mark.parametrize("restart", ["none", "with-folders", "without-folders"])
def test_queries_that_outgrow_the_quota_in_a_gap_are_judged_after_a_restart(restart, first):
    with Cluster(FILES, "--retention", "2s", "--shards", 1) as cluster:
        for name, view in ("waits", "o"), ("goes_on", "f"):
            cluster.register("t", name, f".decl q(n: number) .output q q(n + 1) :- {view}(n).")
        assert is_served(cluster, cluster.write("s", insert={"e": numbers(first)}), "waits")
        cluster.write("s", insert=BAD)
        await_failure(cluster)
        assert is_served(cluster, cluster.write("s", insert={"e": numbers(700), "f": numbers(700)}), "goes_on")
        await_floor(cluster)
        nodes = [node for node in cluster.nodes("query") if "operator" not in node["name"] and restart != "none"]
        for node in nodes:
            cluster.signal(node["name"], signal.SIGSTOP)
            if restart == "without-folders":
                shutil.rmtree(Path(node["dir"]).rename(tempfile.mkdtemp(dir=cluster.folder)))
        for node in nodes:
            cluster.signal(node["name"])
        position = cluster.write("s", delete={"f": [[0]]})
        eventually(lambda: is_served(cluster, position, "goes_on"))

        position = cluster.write("s", delete=BAD)
        assert eventually(lambda: ended(cluster, position, ["waits", "goes_on"])) == ["waits"]
