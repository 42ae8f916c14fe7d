"""A host with `--no-logs` does not count among the hosts for log servers.

A drain that leaves two others says that replicas will share a host, and ends. A scaling never puts a log on fewer hosts
than it has: it says what it waits for, and ends once a host has joined.
"""

import pytest
from harness import Cluster, eventually, wait_for
from harness.command import start
from harness.steps import status

FILES = {"network.toml": 'sources.s.schema = "s.dl"\n', "s.dl": ".decl n(x: number)"}
FLAGS = "--move-after", "2s", "--shards", 1

pytestmark = pytest.mark.bug(1066)


def settle(cluster):
    def is_well():
        report = status(cluster)
        are_healthy = all(it["health"] == "healthy" for it in report["nodes"] + report["hosts"])
        return are_healthy and len(report["hosts"]) == len(cluster.ups)

    eventually(is_well)


def hosts_of_servers(cluster):
    return [int(it["host"].split(".")[-1]) for it in status(cluster)["nodes"] if it["role"] == "log"]


def test_a_host_without_logs_holds_up_no_drain():
    with Cluster(FILES, *FLAGS, hosts=3) as cluster:
        cluster.launch(4, "--move-after", "2s", "--no-logs", join=True)
        settle(cluster)
        drain = start(cluster, "drain", cluster.address(3))
        assert wait_for(drain.has_ended, 90) and drain.process.returncode == 0, drain.said()
        assert "with 2 hosts left for the logs, a log will have several replicas on one" in drain.said()
        assert set(hosts_of_servers(cluster)) == {1, 2}


def test_a_scaling_says_that_it_waits_for_a_host_that_takes_logs():
    with Cluster(FILES, *FLAGS, hosts=3) as cluster:
        cluster.stop(3)
        cluster.launch(3, "--no-logs")
        eventually(lambda: any(it.get("no_logs") for it in status(cluster)["hosts"]))
        settle(cluster)
        scale = start(cluster, "scale", "--log-servers", 6)
        reason = "a log server waits for a host, as a new set is to start: every other host"
        assert wait_for(lambda: reason in scale.said(), 60), scale.said()
        assert wait_for(lambda: reason in cluster.cli("status").stdout, 60)
        assert sorted(hosts_of_servers(cluster)) == [1, 2, 3]

        cluster.launch(4, "--move-after", "2s", join=True)
        assert wait_for(scale.has_ended, 90) and scale.process.returncode == 0, scale.said()
        assert sorted(hosts_of_servers(cluster)[3:]) == [1, 2, 4]
