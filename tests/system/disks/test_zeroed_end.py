"""A write-ahead log whose end is zeroed counts as damaged, also after a loss of power.

Host 3 is down. Host 1 loses power just after five writes: its file of lengths keeps only what was synced, and its disk
returns zeros for those writes. Host 2 loses its disk. The cluster must not go on without the writes.
"""

import os
import re
import signal
import time
from contextlib import suppress
from pathlib import Path

import pytest
from harness import eventually
from harness.faults import library
from harness.folders import why_it_waits
from harness.hosts import Hosts

NOTE_SYNCS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
static int note(const char *call, int fd) {
    char link[64], path[4096] = {0};
    struct stat before;
    fstat(fd, &before);
    int result = ((int (*)(int))dlsym(RTLD_NEXT, call))(fd);
    sprintf(link, "/proc/self/fd/%d", fd);
    if (result == 0 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".length")) {
        snprintf(path, sizeof path, "%s/%lu", getenv("SYNCED"), (unsigned long)before.st_ino);
        FILE *file = fopen(path, "a");
        fprintf(file, "%ld\n", (long)before.st_size);
        fclose(file);
    }
    return result;
}
int fsync(int fd) { return note("fsync", fd); }
int fdatasync(int fd) { return note("fdatasync", fd); }
"""


def measure(folder, pattern, size):
    """The server removes its older files as it runs."""
    sizes = {}
    for file in folder.glob(pattern):
        with suppress(FileNotFoundError):
            sizes[file] = size(file)
    return sizes


@pytest.mark.bug(263)
def test_a_zeroed_end_of_a_log_loses_no_write(monkeypatch):
    cluster = Hosts()
    cluster.flags = ["--shards", "1", "--gateways", "3"]
    (synced := cluster.folder / "synced").mkdir()
    monkeypatch.setenv("SYNCED", str(synced))
    monkeypatch.setenv("LD_PRELOAD", library(cluster, NOTE_SYNCS))

    def synced_size(file):
        note = synced / str(file.stat().st_ino)
        return max(map(int, note.read_text().split()), default=0) if note.exists() else 0

    def write_to_one_file_and_pause():
        # The writes begin just after a sync of the lengths.
        before, deadline = measure(folder, "*.length", synced_size), time.monotonic() + 5
        while measure(folder, "*.length", synced_size) == before and time.monotonic() < deadline:
            cluster.add(1)
        cluster.add(1)
        ends = measure(folder, "*.ahead", lambda file: len(file.read_bytes().rstrip(b"\0")) + 8)
        for _ in range(5):
            cluster.add(1)
        kept = measure(folder, "*.length", synced_size)
        cluster.signal_host(1, signal.SIGSTOP)
        if len(ends) == 1 and ends.keys() == set(folder.glob("*.ahead")):
            return ends, kept
        # A checkpoint has copied the writes elsewhere.
        cluster.signal_host(1, signal.SIGCONT)
        return None

    with cluster:
        cluster.add()
        cluster.settle()
        folder = Path(cluster.nodes("log", 1)[0]["dir"])
        cluster.crash(3)
        cluster.add(1)
        time.sleep(3)
        ends, kept = eventually(write_to_one_file_and_pause)
        cluster.crash()

        for file, end in ends.items():
            assert any(file.read_bytes()[end:]), "there is nothing to zero"
            size = file.stat().st_size
            os.truncate(file, end), os.truncate(file, size)
        for file in folder.glob("*.length"):
            os.truncate(file, kept.get(file, synced_size(file)))
        cluster.empty(2)
        # The cuts that the hosts have seen would show the loss too.
        for host in 1, 3:
            for file in cluster.data(host).glob("seen-by-*"):
                file.unlink()
        for host in 1, 2, 3:
            cluster.launch(host)
        status, written = cluster.offer(10**6, 1, patience=20)
        assert status in (None, 503) or written["position"] == len(cluster.keys) + 1, (
            f"{len(cluster.keys)} writes were confirmed, but the next got {written}"
        )
        assert re.search(rf"that of {folder.name}\b[^;]* is damaged", why_it_waits(cluster))
