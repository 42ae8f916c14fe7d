"""One damaged file costs no write."""

from pathlib import Path

import pytest
from harness import Cluster, eventually, wait_for
from harness.faults import library
from harness.steps import run, status

NETWORK = '[sources.s]\nschema = "s.dl"\n[views.item]\nfrom = ["*.item"]\npublic = true\n'
FILES = {"s.dl": ".decl item(n: number)\n", "network.toml": NETWORK}
UNREADABLE_IF_STICKY = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <sys/stat.h>
#include <unistd.h>
ssize_t pread64(int file, void *to, size_t length, off64_t offset) {
    static ssize_t (*real)(int, void *, size_t, off64_t);
    struct stat about;
    if (!real) real = dlsym(RTLD_NEXT, "pread64");
    if (fstat(file, &about) == 0 && about.st_mode & S_ISVTX) return errno = EIO, -1;
    return real(file, to, length, offset);
}
"""


@pytest.mark.bug(3)
@pytest.mark.slow
def test_a_replica_with_an_unreadable_sector_catches_up(monkeypatch):
    cluster = Cluster(FILES)
    monkeypatch.setenv("LD_PRELOAD", library(cluster, UNREADABLE_IF_STICKY))

    def is_healthy():
        return any(node["name"] == "log-2" and node["health"] == "healthy" for node in status(cluster)["nodes"])

    with cluster:
        cluster.write("s", insert={"item": [[1]]})
        folder = Path(cluster.node("log-2")["dir"])
        eventually(lambda: next(folder.glob("source-s.*.entries"), None)).chmod(0o1644)
        cluster.signal("log-2")
        wait_for(lambda: not is_healthy(), 6)  # Until then, its last report may count.
        assert wait_for(is_healthy, 30)


@pytest.mark.bug(12)
def test_a_cluster_whose_catalog_file_is_damaged_comes_back_with_a_later_sources_write():
    with Cluster(FILES | {"next.toml": NETWORK + '[sources.b]\nschema = "s.dl"\n'}) as cluster:
        run(cluster, "apply", cluster.folder / "next.toml")
        cluster.write("b", producer="p", seq=1, insert={"item": [[1]]})
        url = cluster.urls()[0]
        cluster.stop()
        file = cluster.data() / "catalog"
        damaged = bytearray(file.read_bytes())
        damaged[len(damaged) // 2] ^= 1
        file.write_bytes(damaged)

        def has_the_write():
            return cluster.once("source:b", "GET", "/v1/sources/b/producers/p", url=url, timeout=8)[0] == 200

        cluster.launch()
        assert wait_for(lambda: cluster.ups[1].poll() is not None or has_the_write())
        if cluster.ups[1].poll() is not None:  # It says to delete the file.
            file.unlink()
            cluster.launch()
        assert wait_for(has_the_write)
