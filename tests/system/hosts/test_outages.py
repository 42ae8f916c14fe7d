"""A node or host that starts again needs no more of the cluster than its work does."""

import shutil
import signal
import time
from pathlib import Path

import pytest
from harness import Cluster, eventually, wait_for
from harness.faults import url
from harness.steps import apply, numbers

FILES = {"s.dl": ".decl item(n: number)\n", "network.toml": 'sources.s.schema = "s.dl"\n'}


def offer(cluster, rows, **how):
    return cluster.call("source:s", "POST", "/v1/sources/s/transactions", {"insert": rows}, **how)[0]


@pytest.mark.bug(166)
def test_a_gateway_that_restarts_while_the_registry_is_down_takes_writes():
    """The check of catalogs needs no registry where two nodes have the same one."""
    with Cluster(FILES, "--log-servers", 6, "--gateways", 1, "--shards", 1) as cluster:
        apply(cluster, {"s.dl": FILES["s.dl"] + ".decl added(n: number)"})
        cluster.write("s", insert={"added": [[1]]})
        for server in "log-0", "log-1", "log-2":
            cluster.signal(server, signal.SIGSTOP)
        cluster.signal("gateway-0")
        assert offer(cluster, {"added": [[2]]}, timeout=5) == 200


@pytest.mark.bug(282)
def test_a_retry_has_the_same_history_at_a_gateway_that_has_heard_no_cut():
    with Cluster(FILES, "--log-servers", 6, "--gateways", 1, "--shards", 1) as cluster:
        write = {"producer": "p", "seq": 1, "insert": {"item": [[1]]}}
        # It waits for a cut, so the source's leader has heard one.
        cluster.write("s", follows={"s": cluster.write("s", insert={"item": [[0]]})})
        first = cluster.ok("source:s", "POST", "/v1/sources/s/transactions", write)
        for server in "log-0", "log-1", "log-2":
            cluster.signal(server, signal.SIGSTOP)
        cluster.signal("gateway-0")
        assert cluster.ok("source:s", "POST", "/v1/sources/s/transactions", write) == first
        assert cluster.ok("source:s", "GET", "/v1/sources/s/producers/p")["history"] == first["history"]


@pytest.mark.bug(166)
def test_a_sources_server_that_missed_a_catalog_admits_every_gateway_while_the_cut_log_is_down():
    network = FILES["network.toml"] + 'programs.p = { rules = "p.dl", inputs.a = "s.item" }\n'
    network += 'views.v = { from = "p.out", public = true }'
    rules = ".decl a, out(n: number) .input a .output out out(n + %d) :- a(n)."
    flags = ("--retention", "4s", "--log-servers", 6, "--gateways", 6)
    with Cluster(FILES | {"network.toml": network, "p.dl": rules % 0}, *flags, hosts=6) as cluster:
        eventually(lambda: {node["host"][-1] for node in cluster.nodes("log") if node["sources"]} == {*"456"})
        apply(cluster, {"p.dl": rules % 1})
        cluster.crash(4)
        eventually(lambda: not any(node["name"] in ("p-0", "p-1") for node in cluster.nodes()), 40)
        cluster.write("s")
        time.sleep(1)
        cluster.crash(1, 2, 3)
        cluster.launch(4)
        time.sleep(4)  # Its server may come to lead.
        for host in (4, 5, 6) * 2:
            assert offer(cluster, {"item": [[1]]}, url=url(host), timeout=4, patience=5) == 200, f"host {host}"


@pytest.mark.bug(208)
def test_a_joined_host_does_not_wait_for_gateways_that_hang():
    with Cluster(FILES, hosts=3) as cluster:
        listing = cluster.data(4) / "nodes.json"
        eventually(lambda: len(cluster.urls()) == 3)
        cluster.launch(4, join=True)
        eventually(listing.exists)
        cluster.crash(4)
        listing.unlink()
        for node in cluster.nodes("gateway"):
            cluster.signal(node["name"], signal.SIGSTOP)
        cluster.launch(4, join=True)
        assert wait_for(listing.exists, 20)


@pytest.mark.bug(214)
def test_an_empty_host_that_starts_first_with_a_later_network_file_catches_up():
    def is_compacted():
        cluster.write("s", insert={"item": numbers(2000)})
        return all(any(Path(node["dir"]).glob("source-s.*.state")) for node in cluster.nodes("log"))

    def has_caught_up():
        if not any(cluster.data(2).glob("nodes/log-*/source-s.*.state")):
            return False
        status, body = cluster.once("operator", "GET", "/v1/status", timeout=3)
        return status == 200 and all(node["health"] == "healthy" for node in body["nodes"])

    with Cluster(FILES, "--retention", "1s", hosts=3) as cluster:
        apply(cluster, {"s.dl": ".decl added(n: number)\n" + FILES["s.dl"]})
        eventually(is_compacted)
        cluster.stop()
        shutil.rmtree(cluster.data(2))
        cluster.launch(2)
        time.sleep(3)
        cluster.launch(1)
        cluster.launch(3)
        assert wait_for(has_caught_up, 90)
        cluster.write("s", insert={"added": [[1]]})
        assert not wait_for(lambda: "has rows" in cluster.log(2), 2)


@pytest.mark.slow
@pytest.mark.parametrize(
    "is_cut_log_down",
    [pytest.param(True, marks=pytest.mark.bug(282)), False],
    ids=["trigger", "control"],
)
def test_a_retry_has_the_same_history_at_a_leader_that_has_heard_no_cut(is_cut_log_down):
    with Cluster(FILES, "--log-servers", 6, "--gateways", 1, "--shards", 1) as cluster:
        write = {"producer": "p", "seq": 1, "insert": {"item": [[1]]}}
        cluster.write("s", follows={"s": cluster.write("s", insert={"item": [[0]]})})
        first = cluster.ok("source:s", "POST", "/v1/sources/s/transactions", write)
        if is_cut_log_down:
            for server in "log-0", "log-1", "log-2":
                cluster.signal(server, signal.SIGSTOP)
        for server in "log-3", "log-4", "log-5":
            cluster.signal(server)
            time.sleep(8)  # It must have heard from both others before the next restarts.
            cluster.append("s")
        cluster.signal("gateway-0")
        retry = cluster.ok("source:s", "POST", "/v1/sources/s/transactions", write)
        assert retry["position"] == first["position"]
        assert retry == first, "the retry has another history"


@pytest.mark.bug(850)
def test_status_fails_while_a_source_has_no_quorum():
    with Cluster(FILES, "--log-servers", 6, "--gateways", 1, "--shards", 1) as cluster:
        cluster.write("s")
        first, second, _ = cluster.ok("operator", "GET", "/v1/status")["sources"][0]["nodes"]

        def health(name):
            return next(
                it["health"] for it in cluster.ok("operator", "GET", "/v1/status")["nodes"] if it["name"] == name
            )

        cluster.signal(first, signal.SIGSTOP)
        eventually(lambda: health(first) == "silent" and cluster.cli("status").returncode == 0)
        cluster.signal(second, signal.SIGSTOP)
        eventually(lambda: health(second) == "silent")
        done = cluster.cli("status")
        assert done.returncode == 1 and "no writes to s are taken" in done.stderr
        cluster.signal(second, signal.SIGCONT)
        eventually(lambda: cluster.cli("status").returncode == 0)
        cluster.write("s")
