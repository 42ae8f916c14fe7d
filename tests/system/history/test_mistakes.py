"""Wrong folders that once passed for sealed ones. In each test, only the right ones have the last write."""

import os
import signal

import pytest
from harness import eventually
from harness.folders import copy_aside, reseal, swap, why_it_waits
from harness.hosts import Hosts
from harness.recovery import await_more_cuts, is_healthy
from harness.stored import Stored


class Quiet(Hosts):
    """No node moves within a test."""

    def __init__(self):
        super().__init__()
        self.flags = ["--shards", "1", "--gateways", "3"]


def log_folder(cluster, host):
    return next(cluster.data(host).glob("nodes/log-*"))


def launch_all(cluster):
    for host in 1, 2, 3:
        cluster.launch(host)


def write_without_host_3_and_crash(cluster, writes=1):
    cluster.add()
    cluster.settle()
    cluster.crash(3)
    for _ in range(writes):
        cluster.add(1)
    cluster.crash()


def comes_to_wait(cluster):
    def goes_on():
        return cluster.once("tenant:t", "GET", "/v1/queries/q/answer", timeout=2)[0] not in (None, 503)

    def waits():
        status, body = cluster.once("operator", "GET", "/v1/status", timeout=15)
        return status == 200 and body.get("waiting")

    eventually(lambda: waits() or goes_on())
    return not goes_on()


def assert_waits(cluster):
    assert comes_to_wait(cluster), "it goes on without the last write"


def assert_has_all(cluster):
    cluster.add()
    cluster.assert_serves_all(1, 2, 3)


def flip_a_byte(file):
    content = bytearray(file.read_bytes())
    content[len(content.rstrip(b"\0")) // 2] ^= 0xFF
    file.write_bytes(content)


def cut_off_all_batches(file):
    os.truncate(file, min(file.stat().st_size, 20))


@pytest.mark.bug(255)
@pytest.mark.parametrize(
    "damage", [flip_a_byte, os.unlink, pytest.param(cut_off_all_batches, marks=pytest.mark.bug(263))]
)
def test_a_damaged_write_ahead_log_and_a_lost_disk_wait(damage):
    with Quiet() as cluster:
        write_without_host_3_and_crash(cluster, writes=20)
        for file in log_folder(cluster, 1).glob("*.ahead"):
            damage(file)
        right = cluster.data(2).rename(cluster.folder / "right")
        launch_all(cluster)
        assert_waits(cluster)
        cluster.crash(2)
        swap({cluster.data(2): right})
        cluster.launch(2)
        assert_has_all(cluster)


@pytest.mark.bug(263)
def test_a_write_ahead_log_without_its_last_byte_and_a_lost_disk_lose_no_write():
    """The last batch may not have been durable at the kill. Then it has confirmed nothing, and nobody need wait."""
    with Quiet() as cluster:
        write_without_host_3_and_crash(cluster, writes=20)
        for file in log_folder(cluster, 1).glob("*.ahead"):
            os.truncate(file, max(0, len(file.read_bytes().rstrip(b"\0")) - 1))
        right = cluster.data(2).rename(cluster.folder / "right")
        launch_all(cluster)
        if comes_to_wait(cluster):
            cluster.crash(2)
            swap({cluster.data(2): right})
            cluster.launch(2)
        assert_has_all(cluster)


@pytest.mark.bug(256)
def test_the_originals_of_folders_that_were_moved_and_resealed_wait():
    with Quiet() as cluster:
        cluster.settle()
        cluster.stop()
        originals = copy_aside(map(cluster.data, (1, 2)), cluster.folder / "new disks")
        swap(originals)
        reseal(cluster, 1, 2)
        cluster.start()
        write_without_host_3_and_crash(cluster)
        swap(originals)
        launch_all(cluster)
        assert_waits(cluster)
        cluster.crash()
        swap(originals)
        launch_all(cluster)
        assert_has_all(cluster)


@pytest.mark.bug(256)
def test_the_copies_that_were_taken_before_an_upgrade_wait():
    stored = Stored("format9-unchanged")
    copies = copy_aside(map(stored.data, (1, 2)), stored.folder / "copies")
    with stored as cluster:
        source = cluster.nodes("log")[0]["sources"][0]
        eventually(lambda: is_healthy(cluster))
        cluster.crash(3)
        position = cluster.append(source)
        cluster.crash()
        swap(copies)
        launch_all(cluster)
        assert "fewer than two" in why_it_waits(cluster)
        cluster.crash()
        swap(copies)
        launch_all(cluster)
        assert cluster.write(source) > position


@pytest.mark.bug(249, 256)
def test_such_copies_of_all_three_log_folders_wait_beside_hosts_that_have_seen_later_cuts():
    stored = Stored("format9-unchanged")
    copies = copy_aside([log_folder(stored, host) for host in (1, 2, 3)], stored.folder / "copies")
    with stored as cluster:
        cluster.write(cluster.nodes("log")[0]["sources"][0])
        await_more_cuts(cluster)
        cluster.crash()
        swap(copies)
        launch_all(cluster)
        assert "are behind the host" in why_it_waits(cluster)


@pytest.mark.bug(257)
def test_a_crash_within_the_first_seals_needs_no_operator():
    with Quiet() as cluster:
        cluster.add()
        cluster.settle()
        cluster.crash()
        for host in 1, 2, 3:
            (log_folder(cluster, host) / "seal-none-yet").touch()
        launch_all(cluster)
        assert_has_all(cluster)


@pytest.mark.bug(258)
def test_the_right_folders_may_come_back_while_the_servers_wait_on_copies():
    with Quiet() as cluster:
        cluster.stop()
        copies = copy_aside([log_folder(cluster, host) for host in (1, 2)], cluster.folder / "copies")
        cluster.start()
        write_without_host_3_and_crash(cluster)
        swap(copies)
        launch_all(cluster)
        assert "is a copy" in why_it_waits(cluster)
        for host in 1, 2:
            cluster.signal_host(host, signal.SIGSTOP)
        swap(copies)
        for host in 1, 2:
            cluster.signal_host(host, signal.SIGCONT)
        assert_has_all(cluster)


@pytest.mark.bug(258)
def test_copies_that_take_the_place_of_folders_in_use_are_not_sealed():
    with Quiet() as cluster:
        cluster.stop()
        copies = copy_aside([log_folder(cluster, host) for host in (1, 2, 3)], cluster.folder / "copies")
        cluster.start()
        cluster.add()
        cluster.settle()
        servers = {node["pid"] for node in cluster.nodes("log")}
        seals = {seal.name for copy in copies.values() for seal in copy.glob("seal-*")}
        for host in 1, 2, 3:
            cluster.signal_host(host, signal.SIGSTOP)
        swap(copies)
        for host in 1, 2, 3:
            cluster.signal_host(host, signal.SIGCONT)

        def is_sealed():
            return any(seal.name not in seals for folder in copies for seal in folder.glob("seal-*"))

        eventually(lambda: is_sealed() or not servers & {node.get("pid") for node in cluster.nodes("log")})
        assert not is_sealed()
        assert_waits(cluster)
        cluster.crash()
        swap(copies)
        launch_all(cluster)
        assert_has_all(cluster)


@pytest.mark.bug(264)
def test_a_clone_of_the_folder_that_is_behind_is_no_second_seal():
    with Quiet() as cluster:
        # Its tenure is then the latest, so the clone does not pass for an outdated folder of host 2.
        cluster.settle()
        cluster.crash(3)
        cluster.launch(3)
        write_without_host_3_and_crash(cluster)
        clone = copy_aside([log_folder(cluster, 3)], cluster.folder / "clone")[log_folder(cluster, 3)]
        (clone / "label").unlink()
        swap({log_folder(cluster, 2): clone})
        reseal(cluster, 2)
        right = cluster.data(1).rename(cluster.folder / "right")
        launch_all(cluster)
        assert_waits(cluster)
        cluster.crash(1)
        swap({cluster.data(1): right})
        cluster.launch(1)
        assert_has_all(cluster)
