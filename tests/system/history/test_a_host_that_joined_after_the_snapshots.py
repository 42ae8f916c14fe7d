"""Volumes go back to before a host joined, so no folder names the only witness of the later writes.

If that host runs, the log servers hear it, and wait. If it is down, they cannot know, and say so once it is back.
"""

import time

import pytest
from harness import eventually, wait_for
from harness.folders import why_it_waits
from harness.hosts import Hosts
from harness.recovery import Snapshot
from harness.steps import run

FIRST = 1, 2, 3
LOST = "confirmed writes may have been lost"


class Staying(Hosts):
    def __init__(self):
        super().__init__()
        self.flags[1] = "1h"

    def urls(self):
        return super().urls() if 1 not in self.ups or not self.nodes("gateway", 1) else [self.url(1)]


def write_beside_new_hosts(cluster, joined=(4,), drained=()):
    """Gives the first hosts' volumes from before that."""
    cluster.add()
    cluster.assert_serves_all(*FIRST)
    cluster.stop()
    old = Snapshot(cluster, map(cluster.data, FIRST))
    cluster.start()
    cluster.join(*joined)
    for host in drained:
        run(cluster, "drain", f"127.0.0.{host}")
    cluster.add()
    eventually(lambda: any(file.stat().st_size for file in cluster.data(4).glob("seen-by-up")))
    return old


def go_on_from(cluster, old):
    cluster.crash()
    old.put_back()
    cluster.start()


def says_so(cluster):
    status = cluster.cli("status")
    return status.returncode == 1 and LOST in status.stderr and "127.0.0.4" in status.stderr


@pytest.mark.bug(356)
@pytest.mark.slow
def test_the_log_servers_hear_a_host_that_runs_though_it_dials_a_moment_late():
    with Staying() as cluster:
        old = write_beside_new_hosts(cluster)
        cluster.crash(*FIRST)
        old.put_back()
        seals = list(cluster.folder.glob("data-[123]/nodes/log-*/seal-*"))
        with cluster.paused(4):
            for host in FIRST:
                cluster.launch(host)
            # A server renews its seal as it starts.
            eventually(lambda: not any(seal.exists() for seal in seals))
            time.sleep(1)
        status, written = cluster.offer(3, 1, patience=8)
        assert status != 200, f"2 writes were confirmed, and the next got {written}"
        assert "are behind the host 127.0.0.4" in why_it_waits(cluster)


@pytest.mark.known_issue(356, match="2 writes were confirmed")
def test_no_write_is_lost_though_that_host_is_down():
    with Staying() as cluster:
        old = write_beside_new_hosts(cluster)
        cluster.crash()
        old.put_back()
        for host in FIRST:
            cluster.launch(host)
        status, written = cluster.offer(3, 1)
        assert status != 200, f"2 writes were confirmed, and the next got {written}"


@pytest.mark.bug(356)
@pytest.mark.parametrize("drained", [(), (3,)], ids=["spare", "with a log server"])
def test_the_loss_is_reported_from_that_hosts_return_until_its_folder_is_emptied(drained):
    with Staying() as cluster:
        go_on_from(cluster, write_beside_new_hosts(cluster, drained=drained))
        run(cluster, "status")
        for _ in "its return", "its restart":
            cluster.launch(4, join=True)
            assert wait_for(lambda: says_so(cluster), 40), "the loss is silent"
            assert cluster.ok("operator", "GET", "/v1/status")["lost_history_on"] == ["127.0.0.4"]
            assert wait_for(lambda: all(LOST in cluster.log(host) for host in (*FIRST, 4)), 40)
            eventually(lambda: any(file.stat().st_size for file in cluster.data(4).glob("seen-by-up.undone")))
            cluster.crash(4)
            eventually(lambda: cluster.cli("status").returncode == 0)
        cluster.empty(4)
        cluster.join(4)
        eventually((cluster.data(4) / "seen-by-up").exists)
        run(cluster, "status")


@pytest.mark.bug(356)
@pytest.mark.timeout(240)
def test_it_is_reported_though_the_two_histories_have_no_host_in_common():
    with Staying() as cluster:
        go_on_from(cluster, write_beside_new_hosts(cluster, (4, 5, 6), FIRST))
        cluster.launch(4, join=True)
        assert wait_for(lambda: says_so(cluster), 40), "the loss is silent"
