"""`drain` returns, and a watch goes on, also if the host had the only gateway."""

import pytest
from harness import Cluster, eventually
from harness.command import start
from harness.hosts import FILES


@pytest.mark.bug(548)
def test_running_clients_follow_the_only_gateway_off_a_drained_host():
    with Cluster(FILES, "--gateways", 1, "--shards", 1, hosts=4) as cluster:
        cluster.register("t", "q", ".decl q(key: number)\n.output q\nq(k) :- item(k).")
        cluster.write("s", insert={"item": [[111111]]})
        watch = start(cluster, "watch", "q", "--tenant", "t")
        eventually(lambda: "111111" in watch.said())
        host = cluster.nodes("gateway")[0]["host"]
        drain = start(cluster, "drain", host)
        eventually(drain.has_ended)
        assert f"nothing runs on {host}" in drain.said()
        assert [node["host"] == host for node in cluster.nodes("gateway")] == [False]
        cluster.write("s", insert={"item": [[222222]]})
        eventually(lambda: "222222" in watch.said())
