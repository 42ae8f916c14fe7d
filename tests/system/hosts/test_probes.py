"""The probes of --admin-port, the hand-over of a host that stops, and what `status` says while log servers wait."""

import signal
import socket
from pathlib import Path

import pytest
from harness import Cluster, eventually
from harness.operated import ADMIN_PORT, FILES, Operated, Traffic


def test_a_host_is_ready_only_once_the_next_can_be_lost():
    with Operated("--shards", 1) as cluster, Traffic(cluster) as traffic:
        for host in (1, 2, 3):
            cluster.await_probe(host, "/readyz")
        for host in (1, 2, 3, 1):
            processes = [Path(f"/proc/{node['pid']}") for node in cluster.nodes(host=host)]
            cluster.crash(host)
            eventually(lambda processes=processes: not any(map(Path.exists, processes)))
            traffic.await_diffs()
            assert cluster.probe(host % 3 + 1, "/stoppable")[0] == 503
            cluster.launch(host)
            cluster.await_probe(host, "/readyz")


def test_a_host_hands_over_and_no_other_is_stoppable_until_it_is_back():
    with Operated("--shards", 1) as cluster, Traffic(cluster) as traffic:
        cluster.await_probe(2, "/stoppable")
        cluster.await_probe(1, "/stoppable")
        cluster.stop(1)
        assert cluster.probe(2, "/stoppable")[0] == 503
        assert cluster.log(1).count("has handed over") == 2
        eventually(lambda: "the logs of log-0/log-1/log-2" in cluster.probe(3, "/stoppable")[1])
        cluster.await_probe(2, "/readyz")
        traffic.await_diffs()
        cluster.launch(1)
        cluster.restart_by_probes(2)


def test_the_host_of_a_programs_last_copy_is_not_stoppable():
    with Operated("--shards", 1) as cluster:
        first, second = (int(cluster.node(name)["host"].rpartition(".")[2]) for name in ("p-0", "p-1"))
        cluster.await_probe(first, "/stoppable")
        cluster.signal("p-1", signal.SIGSTOP)
        eventually(
            lambda: cluster.probe(first, "/stoppable") == (503, "these would stop with this host: the program p\n")
        )
        eventually(lambda: cluster.probe(second, "/readyz") == (503, "these could not serve alone: p-1\n"))
        cluster.signal("p-1", signal.SIGCONT)
        cluster.await_probe(first, "/stoppable")


def test_a_host_that_waits_for_its_cluster_is_live_and_no_more_whatever_it_is_sent():
    cluster = Operated()
    cluster.launch(2)
    cluster.await_probe(2, "/livez")
    for junk in (b"\x00\xff" * 100, b"GET /livez HTTP/1.1\r\nx: " + b"y" * 20_000, b""):
        with socket.create_connection(("127.0.0.2", ADMIN_PORT)) as connection:
            connection.send(junk)
    paths = ("/livez", "/readyz", "/stoppable", "/v1/status")
    assert [cluster.probe(2, path)[0] for path in paths] == [200, 503, 503, 404]


def test_status_names_the_log_servers_that_the_cluster_waits_for():
    with Operated("--shards", 1) as cluster:
        cluster.crash(2, 3)
        named = "log-1 on 127.0.0.2 does not answer; log-2 on 127.0.0.3 does not answer"
        eventually(lambda: named in cluster.cli("status").stderr)


@pytest.mark.bug(269)
def test_status_says_why_one_set_of_log_servers_waits_while_cuts_go_on():
    with Cluster(FILES, "--log-servers", 6, "--shards", 1) as cluster:
        cluster.write("s", insert={"item": [[1]]})
        paused, restarted, _ = (node["name"] for node in cluster.nodes("log") if node["sources"])
        cluster.signal(paused, signal.SIGSTOP)
        cluster.reboot(restarted)
        eventually(lambda: f"{restarted} on 127.0.0.1 waits to hear from {paused}" in cluster.cli("status").stdout)
