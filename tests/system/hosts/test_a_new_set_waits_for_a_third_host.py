"""A scaling beside a drain that waits puts no two replicas of a source on one host.

Of four hosts the last is down, and the third is drained. The control has no drain.
"""

import time

import pytest
from harness import eventually, wait_for
from harness.hosts import Hosts
from harness.steps import status


@pytest.mark.slow
@pytest.mark.bug(1462)
@pytest.mark.timeout(240)
@pytest.mark.parametrize("drains", [True, False], ids=["trigger", "control"])
def test_a_new_set_is_on_three_hosts(drains):
    with Hosts("--log-servers", 3) as cluster:
        cluster.join(4)
        cluster.add()
        eventually(lambda: [it["health"] for it in status(cluster)["hosts"]] == ["healthy"] * 4)
        cluster.crash(4)
        time.sleep(8)
        if drains:
            with pytest.raises(Exception, match="timed out"):
                cluster.cli("drain", "127.0.0.3", timeout=5)
        cluster.ok("operator", "PUT", "/v1/scale", {"log_servers": 6})
        wait_for(lambda: not status(cluster)["scaling_logs"], 40)
        cluster.add()
        hosts = [it["host"] for it in cluster.nodes("log") if "s" in it["sources"]]
        problems = status(cluster)["problems"]
        cluster.crash(int(max(hosts, key=hosts.count).split(".")[-1]))
        code, _ = cluster.offer(3, patience=20)
        assert (len(set(hosts)), code) == (3, 200), f"the source is on {hosts}; the problems were {problems}"
