"""Volumes go back to snapshots from different times, so the cut log's hosts differ on whether a witness has joined."""

import signal
import subprocess

import pytest
from harness import eventually, processes, recovery
from harness.faults import filter_packets, pass_packets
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

    def add_the_witness(self):
        self.join(7)
        eventually(lambda: len({(self.data(host) / "catalog").read_bytes() for host in (*FIRST, 7)}) == 1)
        eventually(self.is_well)

    def snapshot(self, *hosts):
        with self.paused(*hosts):
            return recovery.Snapshot(self, map(self.data, hosts))

    def write_before_the_witness(self):
        """Only it is left to know of the write, by a later cut."""

        def noted():
            return [file.read_bytes() for file in sorted(self.data(7).glob("seen-by-up*"))]

        def await_another_note():
            before = noted()
            eventually(lambda: noted() != before)

        self.add(1)
        self.await_cut("s", len(self.keys))
        for _ in range(3):
            await_another_note()
        self.stop(7)

    def assert_waits_for_the_witness(self):
        status, answer = self.offer(99, 1, patience=20)
        assert status != 200, f"{len(self.keys)} writes were confirmed, and the next got {answer}"
        self.launch(7, join=True)
        assert "history has gone back" in why_it_waits(self)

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
        cluster.add_the_witness()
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


def cut_off(cluster, host):
    """Pauses a host, and resets whatever is sent to it, so that it finds nothing waiting afterwards."""
    cluster.signal_host(host, signal.SIGSTOP)
    pids = [cluster.ups[host].pid, *processes.children(cluster.ups[host].pid)]
    sockets = subprocess.check_output(["ss", "-Htnp"], text=True).splitlines()
    ends = {line.split()[3] for line in sockets if any(f"pid={pid}," in line for pid in pids)}
    own = [f"ip daddr {address} tcp dport {port}" for address, port in (end.split(":") for end in ends)]
    address = f"ip daddr {cluster.address(host)}"
    filter_packets(*(f"{it} reject with tcp reset" for it in [*own, f"{address} ip protocol tcp"]), f"{address} drop")


@pytest.mark.bug(1291)
@pytest.mark.slow
def test_a_source_does_not_go_by_a_server_of_the_cut_log_that_was_cut_off():
    with SevenHosts() as cluster:
        cluster.add()
        cluster.add_the_witness()
        cut_off(cluster, 3)
        old = cluster.snapshot(*OTHERS)
        cluster.write_before_the_witness()
        cluster.crash(*OTHERS)
        old.put_back()
        pass_packets()
        cluster.signal_host(3, signal.SIGCONT)
        recovery.launch(cluster, *OTHERS)
        cluster.assert_waits_for_the_witness()


@pytest.mark.bug(1291)
@pytest.mark.slow
def test_the_logs_wait_for_a_host_that_only_the_registry_names():
    with SevenHosts() as cluster:
        cluster.add()
        catalogs = {file: file.read_bytes() for file in (cluster.data(host) / "catalog" for host in FIRST)}
        cluster.add_the_witness()
        old = cluster.snapshot(*FIRST)
        cluster.write_before_the_witness()
        cluster.crash(*FIRST)
        old.put_back()
        # So the folders are as before their supervisors had saved what the registry has.
        for file, earlier in catalogs.items():
            file.write_bytes(earlier)
        recovery.launch(cluster, *FIRST)
        cluster.assert_waits_for_the_witness()
