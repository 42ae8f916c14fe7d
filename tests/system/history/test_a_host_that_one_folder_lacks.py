"""Volumes go back to snapshots from different times, so the cut log's hosts differ on whether a witness has joined."""

import signal

import pytest
from harness import eventually
from harness.folders import reseal, why_it_waits
from harness.hosts import Hosts

FIRST = range(1, 7)
OTHERS = 1, 2, 4, 5, 6


class SevenHosts(Hosts):
    """The first three have the cut log, and the next three the source. Only the first two have gateways."""

    def __init__(self):
        super().__init__(hosts=6)
        self.flags = ["--shards", "1", "--replicas", "1", "--gateways", "2", "--log-servers", "6", "--move-after", "1h"]

    def is_well(self):
        report = self.ok("operator", "GET", "/v1/status")
        return all(it["health"] == "healthy" for it in report["hosts"] + report["nodes"])

    def take_snapshots(self, *hosts):
        self.stop(*hosts)
        for host in hosts:
            self.copy(host)
            self.launch(host)
        eventually(self.is_well)


@pytest.mark.bug(1291)
@pytest.mark.slow
@pytest.mark.timeout(300)
def test_a_source_waits_for_a_host_that_one_of_the_cut_logs_folders_lacks():
    with SevenHosts() as cluster:
        cluster.add()
        cluster.take_snapshots(3)
        cluster.join(7)
        eventually(lambda: len({(cluster.data(host) / "catalog").read_bytes() for host in (*FIRST, 7)}) == 1)
        eventually(cluster.is_well)
        cluster.take_snapshots(*OTHERS)
        assert cluster.cli("drain", "127.0.0.6").returncode == 0
        cluster.add()
        assert cluster.nodes("log", 7)
        cluster.stop(7)
        cluster.crash(*FIRST)
        for host in FIRST:
            cluster.put_back(host)
            (cluster.folder / f"up-{host}.log").unlink()
        reseal(cluster, *FIRST)

        # Its supervisor testifies, and is paused before it can fetch the later catalog.
        cluster.launch(3)
        cluster.await_warning(3, "waits to hear from log-")
        cluster.ups[3].send_signal(signal.SIGSTOP)
        for host in OTHERS:
            cluster.launch(host)
        cluster.await_warning(1, "127.0.0.7 (if those")
        status, answer = cluster.offer(3, 1, patience=10)
        cluster.ups[3].send_signal(signal.SIGCONT)
        assert status != 200, f"2 writes were confirmed, and the next got {answer}"

        cluster.launch(7, join=True)
        assert "history has gone back" in why_it_waits(cluster)
