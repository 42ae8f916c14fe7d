"""A host testifies only once it has read which cuts it has seen, though its disk is slow or fails at first."""

import signal

import pytest
from harness import eventually
from harness.faults import library
from harness.hosts import Hosts
from harness.recovery import Snapshot

COLD = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
int open64(const char *path, int flags, int mode) {
    const char *cold = getenv("COLD");
    size_t n = strlen(cold);
    if (!strncmp(path, cold, n) && strstr(path + n, "seen-by-") && !access(path, F_OK)) {
        char mark[4096];
        snprintf(mark, sizeof mark, "%s/%s", getenv("WARM"), path + n);
        while (getenv("SLOW") && access(mark, F_OK)) usleep(10000);
        if (getenv("FAILING") && access(mark, F_OK)) return errno = EIO, -1;
    }
    return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
"""


@pytest.mark.bug(295)
@pytest.mark.timeout(180)
@pytest.mark.parametrize("fault", ["SLOW", "FAILING"])
def test_a_witness_testifies_to_what_it_has_seen(fault, monkeypatch):
    cluster = Hosts(hosts=4)
    cluster.flags = ["--move-after", "1h", "--shards", "1", "--gateways", "4", "--log-servers", "3"]
    with cluster:
        cluster.add()
        cluster.settle()
        cluster.crash(3)
        for host in 1, 2:
            cluster.signal_host(host, signal.SIGSTOP)
        old = Snapshot(cluster, map(cluster.data, (1, 2)))
        for host in 1, 2:
            cluster.signal_host(host, signal.SIGCONT)
        for _ in range(5):
            cluster.add(4)
        cluster.assert_serves_all(4)
        cluster.crash()

        old.put_back()
        for host in 1, 2, 3:
            cluster.launch(host)
        (warm := cluster.folder / "warm").mkdir()
        monkeypatch.setenv("COLD", f"{cluster.data(4)}/")
        monkeypatch.setenv("WARM", str(warm))
        monkeypatch.setenv(fault, "1")
        monkeypatch.setenv("LD_PRELOAD", library(cluster, COLD))
        cluster.launch(4)

        def confirms_nothing(patience):
            status, written = cluster.offer(7, 1, patience=patience)
            assert status != 200, f"6 writes were confirmed and served, but the next got {written}"
            return True

        confirms_nothing(8)
        cluster.await_warning(4, "the disk has taken over" if fault == "SLOW" else "cannot tell the log servers")
        for file in cluster.data(4).glob("seen-by-*"):
            (warm / file.name).mkdir()
        eventually(lambda: confirms_nothing(2) and "are behind the host 127.0.0.4" in cluster.log(1))
