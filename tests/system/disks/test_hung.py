"""A log needs two of its three replicas, so one whose disk hangs holds up nothing. Nor do evenly slow disks."""

import os
import signal
import threading
import time

import pytest
from harness import Cluster, eventually, wait_for
from harness.command import start
from harness.faults import library
from harness.steps import run

pytestmark = pytest.mark.timeout(300)

FILES = {
    "s.dl": ".decl item(key: number)\n",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.item = { from = "s.item", public = true }\n',
}
SYNCS = r"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is(const char *state) {
    char mark[4096];
    snprintf(mark, sizeof mark, "%s/%s-%d", getenv("MARKS"), state, getpid());
    return access(mark, F_OK) == 0;
}
static int sync_by(long call, int file) {
    while (is("hung") || (call == SYS_fdatasync && is("data-hung"))) usleep(20000);
    if (is("slow")) usleep(700000);
    return syscall(call, file);
}
int fsync(int file) { return sync_by(SYS_fsync, file); }
int fdatasync(int file) { return sync_by(SYS_fdatasync, file); }
"""


def with_faulty_syncs(cluster):
    os.environ.update(LD_PRELOAD=library(cluster, SYNCS), MARKS=str(cluster.folder))
    return cluster


def make(cluster, name, state):
    """Gives a node's syncs one of the states of `SYNCS`."""
    (cluster.folder / f"{state}-{cluster.node(name)['pid']}").touch()


def takes_a_write(cluster, **how):
    return cluster.once("source:s", "POST", "/v1/sources/s/transactions", {}, **how)[0] == 200


@pytest.mark.bug(134)
@pytest.mark.no_handicap("new-leader", reason="with one disk hung, each stall of another server is an outage")
def test_writes_and_revisions_go_on_when_one_disk_hangs_and_another_server_restarts():
    files = {
        "s.dl": ".decl item(key: number, value: symbol)\n",
        "network.toml": """sources.s = { schema = "s.dl", keys.item = ["key"] }
            sources.t.schema = "s.dl"
            views.item = { from = "t.item", public = true }""",
    }
    with with_faulty_syncs(Cluster(files, "--shards", 1, "--retention", "5s")) as cluster:
        cluster.write("s")
        time.sleep(5)  # The leaders settle.
        make(cluster, "log-0", "data-hung")
        cluster.write("s")
        cluster.reboot("log-1")
        time.sleep(2)
        assert wait_for(lambda: takes_a_write(cluster), 30, pause=1)
        cluster.define({"s.dl": files["s.dl"] + ".decl more(key: number)"})
        run(cluster, "apply", cluster.folder / "network.toml", timeout=60)


@pytest.mark.bug(134)
def test_a_stuck_log_server_moves_though_its_hosts_other_nodes_report():
    """So a restart of its mate, long afterwards, does not stop the writes."""
    with Cluster(FILES, "--move-after", "4s", hosts=4) as cluster:
        cluster.write("s")
        time.sleep(5)  # The leaders settle.
        cluster.signal("log-0", signal.SIGSTOP)
        time.sleep(30)
        cluster.write("s")
        cluster.reboot("log-1")
        time.sleep(2)
        assert wait_for(lambda: takes_a_write(cluster), 20, pause=1)


@pytest.mark.bug(150)
def test_a_disk_that_hangs_just_before_a_drain_marks_its_mate_stops_the_logs_only_for_seconds():
    def takes_a_query():
        rules = ".decl q(k: number) .output q q(k) :- item(k)."
        return cluster.once("tenant:t", "PUT", "/v1/queries/q", rules, timeout=2)[0] in (200, 201)

    def catalogs():
        return cluster.log(4).count("has a new catalog")

    with with_faulty_syncs(Cluster(FILES, "--shards", 1, hosts=3)) as cluster:
        cluster.write("s")
        cluster.launch(4, join=True)
        time.sleep(8)
        start(cluster, "drain", cluster.node("log-0")["host"])
        # The mark is the next catalog, 3 to 4 s after the gateway's move.
        eventually(lambda: cluster.nodes("gateway", 4), 20, pause=0.01)
        time.sleep(2.3)
        before = catalogs()
        make(cluster, "log-1", "hung")
        wait_for(lambda: catalogs() > before, 5, pause=0.01)
        time.sleep(8)
        assert wait_for(lambda: takes_a_write(cluster, timeout=2), 25, pause=0.5)
        assert wait_for(takes_a_query, 25, pause=0.5)


@pytest.mark.bug(150)
@pytest.mark.no_handicap("slow-syncs", reason="it sets how long a sync takes, and its limit follows from that")
def test_a_drain_ends_under_writes_though_every_sync_of_the_sources_servers_is_slow():
    def write():
        while cluster.ups:
            takes_a_write(cluster, timeout=10)
            time.sleep(0.1)

    files = FILES | {"network.toml": FILES["network.toml"] + 'sources.t.schema = "s.dl"'}
    with with_faulty_syncs(Cluster(files, "--shards", 1, "--log-servers", 6, hosts=3)) as cluster:
        cluster.write("s")
        cluster.write("t")
        cluster.launch(4, join=True)
        time.sleep(5)
        servers = sorted(node["name"] for node in cluster.nodes("log") if node["sources"])
        for name in servers:
            make(cluster, name, "slow")
        threading.Thread(target=write, daemon=True).start()
        assert cluster.cli("drain", cluster.node(servers[0])["host"], timeout=110).returncode == 0
