"""`revoke operator` on a host whose clock is ahead does not lock the operator out."""

import time

import pytest
from harness import Cluster, network, wait_for
from harness.clocks import FAST_CLOCK
from harness.faults import library, url


@pytest.mark.bug(492)
def test_revoke_on_a_fast_host_does_not_lock_the_operator_out(monkeypatch):
    cluster = Cluster(network("item(id: number)"), "--shards", 1, hosts=3)
    monkeypatch.setenv("LD_PRELOAD", library(cluster, FAST_CLOCK))
    launch = cluster.launch

    def on(host, action, *words):
        with monkeypatch.context() as own:
            own.setenv("AHEAD", str(cluster.folder / f"ahead-{host}"))
            return action(*words)

    cluster.launch = lambda host: on(host, launch, host)
    with cluster:
        (cluster.folder / "ahead-3").write_bytes(bytes(600))
        time.sleep(3)
        assert on(3, cluster.cli, "revoke", "operator", "--url", url(1)).returncode == 0
        (cluster.folder / "ahead-3").unlink()
        assert wait_for(lambda: cluster.cli("status").returncode == 0, 20, 1), cluster.cli("status").stderr
