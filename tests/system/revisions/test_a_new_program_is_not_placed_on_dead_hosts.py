"""`apply` adds a program while two spare hosts are down."""

import time

import pytest
from harness import eventually
from harness.operated import FILES, Operated
from harness.steps import status

QUICK = "--move-after", "3s"


@pytest.mark.bug(493)
def test_a_new_program_is_not_placed_on_dead_hosts():
    with Operated("--shards", 1, *QUICK) as cluster:
        for host in 4, 5:
            cluster.launch(host, *QUICK)
        eventually(lambda: all((cluster.data(host) / "nodes.json").exists() for host in (4, 5)))
        cluster.crash(4, 5)
        eventually(lambda: sum(host["health"] == "silent" for host in status(cluster)["hosts"]) == 2)
        # A host that has only just died may still be given a copy.
        time.sleep(8)
        cluster.write("s", insert={"item": [[1]]})
        cluster.define(
            {"next.toml": FILES["network.toml"] + 'programs.p2 = { rules = "p.dl", inputs.item = "s.item" }'}
        )
        done = cluster.cli("apply", cluster.folder / "next.toml", "--timeout", "30s")
        assert done.returncode == 0, done.stderr.splitlines()[-1]
