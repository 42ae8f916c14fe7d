"""A request takes effect once, and a refusal has changed nothing, also if its gateway sent it to a log twice.

In each test the leader's reply is lost on its way to that gateway. Somebody else goes on from the request's effect,
and then the leader dies.
"""

import http.client
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import PORT, Cluster, eventually, network, settled
from harness.faults import filter_packets, leader_first, links, pass_packets, url

FILES = network("item(id: number)")


def link_to_leader(cluster, leader, via):
    """The leader's node, and the ports from which the gateway of the host `via` is connected to it."""
    server = cluster.nodes("log", leader)[0]
    return server, links(cluster.nodes("gateway", via)[0], server)


@pytest.mark.bug(229)
def test_a_write_that_got_409_has_changed_nothing():
    def write(host, seq):
        """With `Origin`, so that no redirect makes a second request."""
        body = {"producer": "p", "seq": seq, "consecutive": True, "insert": {"item": [[seq]]}}
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json", "Origin": "http://page"}
        connection = http.client.HTTPConnection(f"127.0.0.{host}", PORT, timeout=20)
        connection.request("POST", "/v1/sources/db/transactions", json.dumps(body), headers)
        return connection.getresponse().status

    def latest_seq():
        return cluster.once("source:db", "GET", "/v1/sources/db/producers/p", url=url(other))[1].get("seq")

    with Cluster(FILES, "--shards", 1, hosts=3) as cluster:
        token = cluster.token("source:db")
        cluster.write("db")
        time.sleep(2)  # The leaders settle.
        leader, via, other = leader_first(cluster, "source-db")
        eventually(lambda: write(via, 1) == 200, 30)
        server, ports = link_to_leader(cluster, leader, via)
        filter_packets(f"ip saddr {server['host']} tcp dport {ports} drop")
        first = ThreadPoolExecutor().submit(write, via, 2)
        eventually(lambda: latest_seq() == 2, 15, 0.01)
        eventually(lambda: write(other, 3) == 200, 15)
        cluster.signal(server["name"])
        code = first.result()
        pass_packets()
        assert code != 409 or (2,) not in settled(cluster, "item")


@pytest.mark.slow
@pytest.mark.bug(235)
def test_an_apply_does_not_undo_the_rollback_that_followed_it():
    views = 'sources.s.schema = "s.dl"\nviews.v = { from = "s.%s", public = true }\n'
    padding = f"# {os.urandom(6000).hex()}\n"  # It tells the change from the gateway's other requests.
    files = {"s.dl": ".decl good, bad(n: number)", "network.toml": views % "good", "bad.toml": views % "bad" + padding}

    def present():
        return cluster.ok("operator", "GET", "/v1/network", url=url(other))

    with Cluster(files, "--shards", 1, hosts=3) as cluster:
        cluster.write("s")
        time.sleep(5)  # The leaders settle.
        leader, via, other = leader_first(cluster, "registry")
        server, ports = link_to_leader(cluster, leader, via)
        host, port = server["host"], server["port"]
        filter_packets(
            f"ip daddr {host} tcp dport {port} tcp sport {ports} meta length > 5000 add @marked {{ tcp sport }}",
            f"ip saddr {host} tcp sport {port} tcp dport @marked meta length > 52 drop",
        )
        applying = ThreadPoolExecutor().submit(cluster.cli, "apply", cluster.folder / "bad.toml", "--url", url(via))
        eventually(lambda: present()["revision"] == 2, 30, 0.02)
        eventually(lambda: cluster.cli("rollback", "--url", url(other)).stdout, 4)
        assert not applying.done(), "the apply had ended before the rollback"
        cluster.signal(server["name"])
        applying.result()
        assert "s.bad" not in present()["present"]["network"]


@pytest.mark.slow
@pytest.mark.bug(237)
def test_an_acknowledgement_that_took_effect_is_not_refused_for_a_query_that_was_deleted_since():
    # Long names make the lookup and the acknowledgement the only large messages to the leader.
    names = ["a", "b", *(os.urandom(64).hex() for _ in range(30))]

    def resumes():
        return cluster.open("operator", "GET", "/v1/watch?queries=a&after=acked", url=url(other)).status == 200

    with Cluster(FILES, "--shards", 1, hosts=3) as cluster:
        for name in names:
            cluster.ok("operator", "PUT", f"/v1/queries/{name}", ".decl a(id: number) .output a a(id) :- item(id).")
        body = {"queries": names, "cursor": cluster.ok("operator", "GET", f"/v1/queries/{names[-1]}/answer")["cursor"]}
        time.sleep(3)  # The leaders settle.
        leader, via, other = leader_first(cluster, "registry")
        server, ports = link_to_leader(cluster, leader, via)
        assert not resumes()
        filter_packets(
            f"tcp sport {ports} meta length > 3000 numgen inc mod 2 == 1 add @marked {{ tcp sport }}",
            "tcp dport @marked drop",
        )
        first = ThreadPoolExecutor().submit(cluster.once, "operator", "POST", "/v1/acks", body, url=url(via))
        eventually(resumes, 15, 0.02)
        cluster.ok("operator", "DELETE", "/v1/queries/b", url=url(other))
        cluster.signal(server["name"])
        assert first.result()[0] not in (404, 409, 410)
