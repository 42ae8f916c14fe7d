"""A set of log servers that cannot start where `scale` has placed it is placed anew, and the scaling ends.

A host dies within the 3 s in which its last heartbeat still counts, and gets one of the new servers. Or something else
has the ports that the new servers are given.
"""

import socket

import pytest
from harness import Cluster, eventually, wait_for
from harness.steps import status

FILES = {
    "network.toml": 'sources.s.schema = "s.dl"\nsources.t.schema = "s.dl"\n',
    "s.dl": ".decl n(x: number)",
}
FLAGS = "--move-after", "2s", "--shards", 1, "--log-servers", 3, "--gateways", 2

pytestmark = pytest.mark.bug(1065)


def servers(cluster):
    return [it for it in status(cluster)["nodes"] if it["role"] == "log"]


def assert_scales(cluster):
    cluster.ok("operator", "PUT", "/v1/scale", {"log_servers": 6})
    eventually(lambda: len(servers(cluster)) == 6)
    assert wait_for(lambda: not status(cluster)["scaling_logs"], 60), cluster.cli("status").stdout
    hosts = [it["host"] for it in servers(cluster)]
    assert [len(set(hosts[:3])), len(set(hosts[3:]))] == [3, 3]
    assert cluster.write("s", insert={"n": [[2]]}) == 2


def settle(cluster):
    cluster.write("s", insert={"n": [[1]]})
    eventually(lambda: all(it["health"] == "healthy" for it in status(cluster)["nodes"] + status(cluster)["hosts"]))


@pytest.mark.slow
def test_a_new_log_server_leaves_a_dead_host():
    with Cluster(FILES, *FLAGS, hosts=6) as cluster:
        settle(cluster)
        cluster.crash(6)
        assert_scales(cluster)
        assert cluster.address(6) not in [it["host"] for it in servers(cluster)]


def test_new_log_servers_leave_ports_that_are_taken():
    with Cluster(FILES, *FLAGS, hosts=3) as cluster:
        settle(cluster)
        taken = []
        for host in 2, 3:
            used = {it["port"] for it in cluster.nodes(host=host)}
            free = [port for port in range(cluster.port + 1, cluster.port + 40) if port not in used]
            taken += [socket.create_server((cluster.address(host), port)) for port in free[:3]]
        assert_scales(cluster)
        for listener in taken:
            listener.close()
