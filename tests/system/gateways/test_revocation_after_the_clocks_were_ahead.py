"""`revoke` voids a token that was signed while the cluster's clocks were ahead."""

import time

import pytest
from harness import Cluster, network, wait_for
from harness.clocks import FAST_CLOCK
from harness.faults import library


@pytest.mark.slow
@pytest.mark.bug(349)
def test_revoke_voids_a_token_that_was_served_while_the_clock_was_ahead(monkeypatch):
    cluster = Cluster(network("item(id: number)"), "--shards", 1)
    ahead = cluster.folder / "ahead"
    monkeypatch.setenv("LD_PRELOAD", library(cluster, FAST_CLOCK))
    monkeypatch.setenv("AHEAD", str(ahead))
    with cluster:
        ahead.write_bytes(bytes(3600))
        time.sleep(3)
        token = cluster.cli("token", "tenant:t").stdout.strip()
        cluster.token = lambda _: token
        read = "tenant:t", "GET", "/v1/queries"
        cluster.ok(*read)
        ahead.unlink()
        time.sleep(3)
        done = cluster.cli("revoke", "tenant:t")
        assert done.returncode == 0, done.stderr
        assert wait_for(lambda: cluster.once(*read)[0] == 401, 8), f"the revoked token gets {cluster.once(*read)}"
        token = cluster.cli("token", "tenant:t").stdout.strip()
        cluster.ok(*read)
