"""`recover` keeps a revocation that only the host on which it runs knows."""

import time

import pytest
from harness import Cluster, eventually, folders, recovery
from harness.hosts import FILES
from harness.steps import run


@pytest.mark.bug(420)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_recover_keeps_what_its_own_host_knows(trigger):
    with Cluster(FILES, "--shards", 1, "--gateways", 4, hosts=4) as cluster:
        cluster.write("s", insert={"item": [[1]]})
        assert not cluster.nodes("log", 4)
        if not trigger:
            run(cluster, "revoke", "tenant:t")
        eventually(lambda: recovery.is_healthy(cluster))
        cluster.stop(1, 2, 3)
        snapshot = recovery.Snapshot(cluster, map(cluster.data, (1, 2, 3)))
        recovery.launch(cluster, 1, 2, 3)
        cluster.write("s", insert={"item": [[2]]})
        eventually(lambda: recovery.is_healthy(cluster))
        run(cluster, "revoke", "tenant:t" if trigger else "tenant:other")
        assert cluster.call("tenant:t", "GET", "/v1/queries")[0] == 401

        cluster.crash(1, 2, 3)
        time.sleep(0.5)
        snapshot.put_back()
        recovery.launch(cluster, 1, 2, 3)
        assert "gone back" in folders.why_it_waits(cluster)
        cluster.access = lambda: {"CUTWATER_SECRET_FILE": str(cluster.folder / "secret")}
        flags = "--data", cluster.data(4), "--secret-file", cluster.folder / "secret"
        kinds = {finding["kind"] for finding in recovery.recover(cluster, "network.toml", *flags)["findings"]}
        recovery.restore(cluster, "--shards", 1)

        status, _ = cluster.call("tenant:t", "GET", "/v1/queries")
        assert status == 401, f"the revoked token gets {status}; the findings were {kinds}"
