"""`apply` adds a program while two spare hosts are down."""

import os
import signal

import pytest
from harness import eventually
from harness.operated import FILES, QUERY, Operated
from harness.steps import read, status

NEVER = "--move-after", "1h"


@pytest.mark.bug(493)
def test_a_new_program_is_not_placed_on_dead_hosts():
    with Operated("--shards", 1, *NEVER) as cluster:
        for host in 4, 5:
            cluster.launch(host, *NEVER)
        eventually(lambda: all((cluster.data(host) / "nodes.json").exists() for host in (4, 5)))
        cluster.crash(4, 5)
        eventually(lambda: sum(host["health"] == "silent" for host in status(cluster)["hosts"]) == 2)
        cluster.write("s", insert={"item": [[1]]})
        cluster.define(
            {"next.toml": FILES["network.toml"] + 'programs.p2 = { rules = "p.dl", inputs.item = "s.item" }'}
        )
        done = cluster.cli("apply", cluster.folder / "next.toml", "--timeout", "30s")
        assert done.returncode == 0, done.stderr.splitlines()[-1]


@pytest.mark.bug(493)
def test_a_new_program_leaves_hosts_that_stop_as_it_is_staged():
    with Operated("--shards", 1, *NEVER) as cluster:
        for host in 4, 5:
            cluster.launch(host, *NEVER)
        cluster.write("s", insert={"item": [[1]]})
        added = """
            programs.p2 = { rules = "p.dl", inputs.item = "s.item" }
            views.again = { from = "p2.twice", public = true }
        """
        cluster.define({"next.toml": FILES["network.toml"] + added})
        eventually(lambda: sum(host["health"] == "healthy" for host in status(cluster)["hosts"]) == 5)
        # They have least to do, and their last reports count for some seconds.
        cluster.crash(4)
        os.kill(cluster.ups[5].pid, signal.SIGSTOP)
        done = cluster.cli("apply", cluster.folder / "next.toml", "--timeout", "60s")
        assert done.returncode == 0, done.stderr.splitlines()[-1]
        os.kill(cluster.ups[5].pid, signal.SIGCONT)
        cluster.register("t", "again", QUERY.replace("twice", "again"))
        code, answer = read(cluster, cluster.write("s", insert={"item": [[2]]}), "again")
        assert (code, sorted(answer["rows"])) == (200, [[2], [4]])
