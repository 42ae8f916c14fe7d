"""A `429` that passes ends no watch, whichever quota it names."""

import subprocess
import threading
import time

import cutwater
import pytest
from harness import PORT, Cluster, Proxy, eventually, wait_for
from harness.command import start
from harness.faults import filter_packets

RULES = ".decl q(id: number) .output q q(id) :- item(id)."


def cluster_with(quotas, *flags):
    network = (
        f'sources.db.schema = "db.dl"\nviews.item = {{ from = "db.item", public = true }}\nquotas = {{ {quotas} }}'
    )
    return Cluster({"db.dl": ".decl item(id: number)", "network.toml": network}, *flags)


def watch_at(cluster, gateway, *flags):
    """Through a proxy, so that it stays with that gateway."""
    return start(cluster, "watch", "q", "--ack", "--tenant", "t", "--url", Proxy(PORT + 91, gateway).url, *flags)


def crowd(cluster, gateway, count):
    return [cluster.open("tenant:t", "GET", "/v1/watch?queries=q", url=gateway) for _ in range(count)]


@pytest.mark.bug(186)
def test_watches_resume_though_that_takes_their_tenants_beyond_a_quota():
    """One tenant's 100 watches lose their gateway, and the network drops the packets of another's only stream."""
    begun, errors = set(), []

    def watch(number):
        try:
            for _ in client.watch("q"):
                begun.add(number)
        except cutwater.Error as error:
            errors.append(error)

    with cluster_with("many.requests = 10, one.streams = 1") as cluster:
        for tenant in "many", "one":
            cluster.register(tenant, "q", RULES)
        proxy = Proxy(PORT + 80, cluster.urls()[1])  # As a NAT, which loses its table.
        command = start(cluster, "watch", "q", "--tenant", "one", "--url", proxy.url)
        eventually(lambda: "snapshot" in command.said())
        lines = subprocess.check_output(["ss", "-Htn", "state", "established", f"dport = :{PORT + 80}"], text=True)
        ports = ",".join(line.split()[2].split(":")[1] for line in lines.splitlines())
        filter_packets(f"tcp sport {{ {ports} }} drop", f"tcp dport {{ {ports} }} drop")
        client = cutwater.Client(cluster.urls(), cluster.token("tenant:many"))
        for number in range(100):
            threading.Thread(target=watch, args=(number,), daemon=True).start()
            # Otherwise a stall could bunch their first requests beyond the quota.
            assert wait_for(lambda number=number: number in begun, 20), errors
            time.sleep(0.15)
        cluster.signal("gateway-0")
        assert not wait_for(lambda: errors or command.has_ended(), 12), (errors, command.said())


@pytest.mark.bug(241)
def test_a_watch_acknowledges_with_its_tenants_last_connection():
    with cluster_with("default.connections = 1") as cluster:
        cluster.register("t", "q", RULES)
        watch = watch_at(cluster, cluster.urls()[-1])
        eventually(lambda: "snapshot" in watch.said())
        for row in 1, 2:
            cluster.write("db", insert={"item": [[row]]})
            assert wait_for(lambda row=row: f"q({row})" in watch.said()), watch.said()
        assert watch.said().count("q(1)") == 1


@pytest.mark.slow
@pytest.mark.bug(241)
def test_a_watch_keeps_up_though_its_tenant_has_no_connection_to_spare_for_longer_than_the_retention():
    rows = range(36)
    with cluster_with("default.connections = 8", "--retention", "6s") as cluster:
        cluster.register("t", "q", RULES)
        others = crowd(cluster, cluster.urls()[-1], 7)
        watch = watch_at(cluster, cluster.urls()[-1])
        eventually(lambda: "snapshot" in watch.said())
        for row in rows:
            cluster.write("db", insert={"item": [[row]]})
            time.sleep(0.5)
        for other in others:
            other.close()
        wait_for(lambda: f"q({rows[-1]})" in watch.said() or watch.has_ended(), 30)
        assert all(watch.said().count(f"q({row})") == 1 for row in rows), watch.said()


@pytest.mark.slow
@pytest.mark.bug(241)
def test_an_acknowledgement_waits_out_the_quota_of_connections():
    with cluster_with("default.connections = 8") as cluster:
        cluster.register("t", "q", RULES)
        cursor = cluster.ok("tenant:t", "GET", "/v1/queries/q/answer")["cursor"]
        watch = watch_at(cluster, cluster.urls()[0], "--after", cursor)
        time.sleep(14)  # Its idle connections are closed.
        others = crowd(cluster, cluster.urls()[0], 8)
        assert others[-1].status == 429
        cluster.write("db", insert={"item": [[1]]})
        eventually(lambda: "q(1)" in watch.said(), 30)
        time.sleep(2)
        for other in others:
            other.close()
        cluster.write("db", insert={"item": [[2]]})
        wait_for(lambda: "q(2)" in watch.said() or watch.has_ended(), 30)
        assert "q(2)" in watch.said()
