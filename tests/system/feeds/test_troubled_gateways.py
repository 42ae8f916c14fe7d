"""A feed outlasts a gateway that refuses it, and is not misled by one that is out of date."""

import http.client
import os
import time
from urllib.parse import urlsplit

import pytest
from harness import PORT, Cluster, Feed, Postgres, Proxy, eventually, network, rows, wait_for
from harness.faults import filter_packets, pass_packets, require_root, url


@pytest.mark.bug(212)
def test_it_waits_out_its_sources_quota_of_connections():
    files = network("rule(id: number)")
    files["network.toml"] += '[quotas."source:db"]\nconnections = 8\n'
    with Postgres() as postgres, Cluster(files) as cluster:
        postgres.sql("CREATE TABLE rule (id int PRIMARY KEY)")
        gateway, token = cluster.urls()[0], cluster.token("source:db")
        proxy = Proxy(PORT + 80, gateway)
        with Feed(cluster, postgres, CUTWATER_URL=proxy.url) as feed:
            feed.await_stream()
            proxy.mode = "drop"
            postgres.sql("INSERT INTO rule VALUES (1)")
            time.sleep(3)  # It loses its connections.
            others = [http.client.HTTPConnection(urlsplit(gateway).netloc) for _ in range(8)]
            for other in others:
                other.request("GET", "/v1/sources/db/relations", headers={"Authorization": f"Bearer {token}"})
                other.getresponse().read()
            proxy.mode = "pass"
            time.sleep(3)  # It is refused.
            for other in others:
                other.close()
            wait_for(lambda: rows(cluster, "rule") or feed.has_stopped(), 30)
            assert rows(cluster, "rule") == [(1,)]


@pytest.mark.slow
@pytest.mark.bug(236)
def test_it_feeds_every_relation_though_its_first_gateway_has_missed_the_revision_that_added_one():
    """The third host is cut off from the others, though not from clients."""
    require_root()
    group = 4242  # That of the third host's processes, whose links come from the same address as the others'.

    class Grouped(Cluster):
        def launch(self, host=1):
            os.setgid(group if host == 3 else 0)
            super().launch(host)
            os.setgid(0)

    with Postgres() as postgres, Grouped(network("rule(id: number)"), "--shards", 1, hosts=3) as cluster:
        postgres.sql("CREATE TABLE rule (id int PRIMARY KEY); CREATE TABLE blocked (id int PRIMARY KEY)")
        postgres.sql("INSERT INTO blocked VALUES (7)")
        cluster.write("db")
        time.sleep(5)  # All links are up.
        filter_packets(
            f"tcp dport {PORT} accept",
            f"tcp sport {PORT} accept",
            f"meta skgid {group} ip daddr != 127.0.0.3 drop",
            f"meta skgid != {group} ip daddr 127.0.0.3 drop",
            hook="output",
        )
        cluster.define(network("rule(id: number)", "blocked(id: number)"))
        apply = ("apply", cluster.folder / "network.toml", "--url", f"{url(1)},{url(2)}")
        eventually(lambda: cluster.cli(*apply).returncode == 0, pause=1)
        with Feed(cluster, postgres, "--resnapshot", "--url", ",".join(map(url, (3, 1, 2)))) as feed:
            feed.await_stream()
            pass_packets()
            postgres.sql("INSERT INTO rule VALUES (1); INSERT INTO blocked VALUES (1)")
            eventually(lambda: rows(cluster, "rule"))
            assert rows(cluster, "blocked") == [(1,), (7,)]
