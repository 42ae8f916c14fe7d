"""A log server that `scale` has just placed on a host that dies must leave that host like any other.

Steps. Six hosts, three log servers. Host 6 dies, and within the 3 s in which its last heartbeat still counts, the
operator asks for six log servers. (It is the same if the host dies between that request and the start of the new
set.) Five hosts are well. The control kills host 6 once the new set runs.
"""

import subprocess
import time

import pytest
from harness import Cluster, eventually, wait_for

FILES = {
    "network.toml": 'sources.s.schema = "s.dl"\nsources.t.schema = "s.dl"\n',
    "s.dl": ".decl n(x: number)",
}


def status(cluster):
    return cluster.ok("operator", "GET", "/v1/status", timeout=5)


def servers_on(cluster, host):
    nodes = status(cluster)["nodes"]
    return [it["name"] for it in nodes if it["role"] == "log" and it["host"] == cluster.address(host)]


def drains(cluster, host):
    try:
        return cluster.cli("drain", cluster.address(host), timeout=25).returncode == 0
    except subprocess.TimeoutExpired:
        return False


@pytest.mark.slow
@pytest.mark.parametrize(
    "trigger",
    [pytest.param(True, marks=pytest.mark.known_issue(1065, match="stays on the dead host")), False],
    ids=["trigger", "control"],
)
def test_a_new_log_server_leaves_a_dead_host(trigger):
    with Cluster(FILES, "--move-after", "2s", "--shards", 1, "--log-servers", 3, "--gateways", 2, hosts=6) as cluster:
        cluster.write("s", insert={"n": [[1]]})
        eventually(lambda: all(it["health"] == "healthy" for it in status(cluster)["nodes"] + status(cluster)["hosts"]))
        time.sleep(2)
        if trigger:
            cluster.crash(6)
        cluster.ok("operator", "PUT", "/v1/scale", {"log_servers": 6})
        eventually(lambda: sum(it["role"] == "log" for it in status(cluster)["nodes"]) == 6)
        if not trigger:
            eventually(lambda: not status(cluster)["scaling_logs"])
            cluster.crash(6)

        has_left = wait_for(lambda: not servers_on(cluster, 6), 30)
        assert has_left, (
            f"it stays on the dead host; a drain ends: {drains(cluster, 6)}\n{cluster.cli('status').stdout}"
        )
        assert wait_for(lambda: not status(cluster)["scaling_logs"], 40), "the scaling does not end"
