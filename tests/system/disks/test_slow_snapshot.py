"""A replica catches up though it takes longer to sync a snapshot than the others take to make the next.

Three hosts keep 10 s of history. Host 3 returns after the others have compacted what it lacks, and needs 15 s to sync
their snapshot.
"""

import random
import threading
from pathlib import Path

import pytest
from harness import Cluster, eventually, wait_for
from harness.faults import library, url

FILES = {
    "s.dl": ".decl item(n: number, text: symbol)\n.decl flag(n: number)",
    "network.toml": """
sources.s = { schema = "s.dl", keys.item = ["n"] }
views.flag = { from = "s.flag", public = true }
""",
}
SLOW_DISK = r"""
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static struct { ino_t inode; off_t size; } synced[65536];
int fdatasync(int file) {
    struct stat now;
    if (!fstat(file, &now) && S_ISREG(now.st_mode)) {
        int slot = now.st_ino % 65536;
        off_t grown = now.st_size - (synced[slot].inode == now.st_ino ? synced[slot].size : 0);
        synced[slot].inode = now.st_ino, synced[slot].size = now.st_size;
        if (grown > 0) usleep(grown / atoi(getenv("MEGABYTES_A_SECOND")));
        if (!fstat(file, &now) && !now.st_nlink) synced[slot].inode = 0;
    }
    return syscall(SYS_fdatasync, file);
}
"""


def indexes(cluster, host, kind="state"):
    """Those in the names of the source's snapshots, or of its files of entries."""
    folders = [Path(node["dir"]) for node in cluster.nodes("log", host)]
    return {int(file.name.split(".")[1]) for folder in folders for file in folder.glob(f"source-s.*.{kind}")}


@pytest.mark.timeout(240)
@pytest.mark.bug(322)
@pytest.mark.slow
def test_a_replica_catches_up_though_a_snapshot_takes_long_to_load(monkeypatch):
    def rows(keys):
        return {"item": [[key, random.randbytes(500).hex()] for key in keys]}

    def write():
        while not done.wait(0.05):
            cluster.once("source:s", "POST", "/v1/sources/s/transactions", {"insert": rows(range(20))}, url=url(1))

    def is_healthy():
        fetched.update(indexes(cluster, 3))
        status, report = cluster.once("operator", "GET", "/v1/status", url=url(1))
        logs = [node for node in report["nodes"] if node["name"].startswith("log-")] if status == 200 else []
        return [node["health"] for node in logs] == ["healthy"] * 3

    done, fetched = threading.Event(), set()
    with Cluster(FILES, "--retention", "10s", "--move-after", "1h", "--gateways", 3, hosts=3) as cluster:
        eventually(is_healthy)
        cluster.stop(3)
        for part in range(18):
            cluster.append("s", insert=rows(range(part * 5000, (part + 1) * 5000)))
        threading.Thread(target=write, daemon=True).start()
        eventually(lambda: all(max(indexes(cluster, host), default=0) > 720 for host in (1, 2)))

        monkeypatch.setenv("MEGABYTES_A_SECOND", "6")
        monkeypatch.setenv("LD_PRELOAD", library(cluster, SLOW_DISK))
        cluster.launch(3)
        has_caught_up = wait_for(lambda: is_healthy() and max(indexes(cluster, 3, "entries"), default=0) > 720, 100)
        done.set()
        assert has_caught_up, f"the replica has not caught up in 100 s, and has fetched the snapshots {sorted(fetched)}"
