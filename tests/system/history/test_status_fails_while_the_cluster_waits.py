"""`status` exits with 1 while the cluster waits for its operator, also with `--json`."""

import pytest
from harness import recovery
from harness.folders import why_it_waits
from harness.hosts import Hosts


@pytest.mark.bug(518)
@pytest.mark.parametrize("flags", [["--json"], []], ids=["json", "text"])
def test_status_fails_while_the_cluster_waits(flags):
    with Hosts() as cluster:
        cluster.add()
        cluster.crash()
        for host in 1, 2, 3:
            cluster.copy(host)
            cluster.put_back(host)
        recovery.launch(cluster)
        why_it_waits(cluster)
        ran = cluster.cli("status", *flags)
        assert "fewer than two" in ran.stdout and ran.returncode == 1
