"""A host syncs each cut as soon as it has seen it, and no write that is torn costs it an earlier one."""

import shutil

import pytest
from harness import eventually, wait_for
from harness.faults import library
from harness.folders import why_it_waits
from harness.hosts import Hosts
from harness.recovery import Snapshot

# Keeps what a loss of power would: each witness's file as of its last sync.
SYNCED = r"""
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
    char link[64], path[4096] = {0}, copy[4096], bytes[1 << 16];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/data-4/seen-by-")) {
        snprintf(copy, sizeof copy, "%s/hangs", getenv("SYNCED"));
        while (!access(copy, F_OK)) usleep(10000);
        snprintf(copy, sizeof copy, "%s%s", getenv("SYNCED"), strrchr(path, '/'));
        int from = open(path, O_RDONLY), to = open(copy, O_WRONLY | O_CREAT, 0600);
        if (write(to, bytes, read(from, bytes, sizeof bytes)) < 0) abort();
        close(from), close(to);
    }
    return syscall(SYS_fdatasync, file);
}
"""


@pytest.fixture
def cluster(monkeypatch):
    """The third host is down, and the fourth has a gateway and no log server."""
    cluster = Hosts(hosts=4)
    cluster.flags = ["--move-after", "1h", "--shards", "1", "--gateways", "4", "--log-servers", "3"]
    (cluster.folder / "synced").mkdir()
    monkeypatch.setenv("SYNCED", str(cluster.folder / "synced"))
    monkeypatch.setenv("LD_PRELOAD", library(cluster, SYNCED))
    with cluster:
        cluster.add()
        cluster.settle()
        cluster.crash(3)
        cluster.add(4)
        eventually(lambda: len(files(cluster.folder / "synced")) == 2)
        yield cluster


def files(folder):
    return {file.name: file.read_bytes() for file in folder.glob("seen-by-*")}


def write_and_go_back(cluster):
    with cluster.paused(1, 2):
        old = Snapshot(cluster, map(cluster.data, (1, 2)))
    for _ in range(5):
        cluster.add(4)
        cluster.assert_serves_all(4)
    cluster.crash(1, 2)
    old.put_back()


def assert_all_wait(cluster, patience):
    for host in 1, 2, 3, 4:
        cluster.launch(host)
    status, written = cluster.offer(8, 4, patience=patience)
    assert status != 200, f"7 writes were confirmed, and the next got {written}"
    assert "are behind the host 127.0.0.4" in why_it_waits(cluster)


def lose_power(cluster):
    cluster.crash(4)
    for name in files(cluster.data(4)):
        shutil.copy(cluster.folder / "synced" / name, cluster.data(4))


def is_synced(cluster):
    return files(cluster.data(4)) == files(cluster.folder / "synced")


@pytest.mark.bug(331)
def test_the_last_cut_is_synced_though_no_other_follows(cluster):
    write_and_go_back(cluster)
    assert wait_for(lambda: is_synced(cluster), 30), "a cut is never synced"
    lose_power(cluster)
    assert_all_wait(cluster, 8)


@pytest.mark.bug(331)
def test_a_write_that_is_torn_leaves_the_cuts_before_it(cluster):
    write_and_go_back(cluster)
    wait_for(lambda: is_synced(cluster), 30)
    cluster.crash(4)
    for name, content in files(cluster.data(4)).items():
        (cluster.data(4) / name).write_bytes(bytes(512) + content[512:])
    assert_all_wait(cluster, 8)


@pytest.mark.known_issue(331, match="7 writes were confirmed")
def test_no_write_is_lost_though_the_power_fails_within_that_sync(cluster):
    (hangs := cluster.folder / "synced/hangs").touch()
    write_and_go_back(cluster)
    lose_power(cluster)
    hangs.unlink()
    assert_all_wait(cluster, 60)
