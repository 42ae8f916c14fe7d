"""`recover` says what is lost, also if it runs right after the hosts were started (steps 1 and 2 of backups.md)."""

import pytest
from harness import eventually, recovery
from harness.hosts import SixHosts

SOURCE = 4, 5, 6


@pytest.mark.bug(517)
def test_recover_reports_lost_writes_while_their_servers_start():
    with SixHosts() as cluster:
        cluster.add(1)
        eventually(lambda: recovery.is_healthy(cluster))
        with cluster.paused(*SOURCE):
            old = recovery.Snapshot(cluster, map(cluster.data, SOURCE))
        for _ in range(5):
            cluster.add(1)
        cluster.assert_serves_all(1)
        cluster.crash()
        old.put_back()
        recovery.launch(cluster)
        found = recovery.recover(cluster, "network.toml", "--data", cluster.data(2))
        assert found["sources"][0]["position"] == 1
        lost = recovery.findings(found, "writes_lost")
        assert lost == [{"source": "s", "first": 2, "last": 6}], f"5 writes are lost, and it found {found['findings']}"
