"""`recover` unites write-ahead logs that are damaged in different places, and rows beside a refused write."""

import random
from contextlib import suppress
from pathlib import Path

import pytest
from harness import Cluster, eventually
from harness.faults import leader_first, library
from harness.recovery import findings, is_healthy, recover

FILES = {
    "s.dl": ".decl r(n: number, text: symbol)",
    "network.toml": """sources.s = { schema = "s.dl", keys.r = ["n"] }""",
}
FLAGS = "--shards", 1, "--gateways", 3, "--move-after", "1h"
# A checkpoint ends with a sync of the file that the next will take. While `hold` exists that hangs, so no other begins.
NO_CHECKPOINTS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int fdatasync(int file) {
    char name[4096], path[4096] = {0};
    snprintf(name, sizeof name, "/proc/self/fd/%d", file);
    if (readlink(name, path, sizeof path - 1) > 0 && strstr(path, "/all.next.draft") && !access("FOLDER/hold", F_OK)) {
        snprintf(name, sizeof name, "FOLDER/held-%d", getpid());
        close(creat(name, 0600));
        while (!access("FOLDER/hold", F_OK)) usleep(10000);
    }
    return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(file);
}
"""
# While the file `HANGS` exists, no archive of the source is synced, so no write-ahead log is removed.
UNSYNCED = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/source-s.") && strstr(path, ".entries"))
        while (!access(getenv("HANGS"), F_OK)) usleep(10000);
    return syscall(SYS_fdatasync, file);
}
"""


def indexes(folder, kind):
    return sorted(int(file.name.split(".")[1]) for file in folder.glob(f"source-s.*.{kind}")) or [0]


def damage(folder, pattern, text):
    hits = 0
    for file in folder.glob(pattern):
        if (at := file.read_bytes().find(text.encode())) >= 0:
            with file.open("r+b") as opened:
                opened.seek(at)
                opened.write(b"\xff" * 8)
            hits += 1
    if not hits:
        raise RuntimeError("nothing to damage")


@pytest.mark.bug(269)
@pytest.mark.parametrize("has_started", [False, True])
def test_write_ahead_logs_that_are_damaged_in_different_entries_lose_no_write(has_started, monkeypatch):
    texts = ["".join(map(chr, random.Random(n).choices(range(48, 123), k=60))) for n in range(41)]
    cluster = Cluster(FILES, *FLAGS, hosts=3)
    monkeypatch.setenv("LD_PRELOAD", library(cluster, NO_CHECKPOINTS.replace("FOLDER", str(cluster.folder))))
    with cluster:
        eventually(lambda: is_healthy(cluster))
        (hold := cluster.folder / "hold").touch()
        eventually(lambda: len(list(cluster.folder.glob("held-*"))) == 3)
        folders = [Path(node["dir"]) for node in cluster.nodes("log")]
        for n in range(1, 41):
            cluster.append("s", insert={"r": [[n, texts[n]]]})
        eventually(
            lambda: all(
                any(texts[40][20:40].encode() in it.read_bytes() for it in f.glob("all.*.ahead")) for f in folders
            )
        )
        cluster.crash()
        hold.unlink()
        for n, folder in enumerate(folders, 1):
            damage(folder, "all.*.ahead", texts[10 * n][20:40])
        if has_started:
            before = {file for folder in folders for file in folder.glob("all.*.ahead")}
            for host in 1, 2, 3:
                cluster.launch(host)
            eventually(lambda: not any(file.exists() for file in before))
            cluster.crash()
        recovered = recover(cluster, "network.toml", *(f"--folder={it}" for it in folders))
        assert [it["position"] for it in recovered["sources"]] == [40], findings(recovered, "writes_lost")


@pytest.mark.bug(520)
def test_a_large_write_behind_damage_in_a_write_ahead_log_is_recovered(monkeypatch):
    def has(folder, text):
        return any(text.encode() in it.read_bytes() for it in folder.glob("all.*.ahead"))

    def all_have(text):
        with suppress(FileNotFoundError):
            return all(has(folder, text) for folder in folders)

    texts = [random.Random(n).randbytes(1000).hex() for n in range(1001)]
    cluster = Cluster(FILES, *FLAGS, hosts=3)
    monkeypatch.setenv("HANGS", str(hangs := cluster.folder / "hangs"))
    monkeypatch.setenv("LD_PRELOAD", library(cluster, UNSYNCED))
    with cluster:
        cluster.write("s")
        hangs.touch()
        for keys in [0], range(1, 1000), [1000]:
            last = cluster.append("s", insert={"r": [[n, texts[n]] for n in keys]})
        folders = [Path(cluster.nodes("log", host)[0]["dir"]) for host in leader_first(cluster, "source-s")]
        eventually(lambda: all_have(texts[1000][:40]))
        cluster.crash()
        hangs.unlink()
        # The leader has written the large one in the longest records.
        for folder, text in zip(folders, (texts[0], texts[100], texts[100]), strict=True):
            damage(folder, "all.*.ahead", text[:40])
            for archive in folder.glob("source-s.*.entries"):
                archive.unlink()
        recovered = recover(cluster, "network.toml", *(f"--folder={it}" for it in folders))
        assert [it["position"] for it in recovered["sources"]] == [last], findings(recovered, "writes_lost")


@pytest.mark.slow
@pytest.mark.bug(269)
@pytest.mark.parametrize("is_refused", [True, False], ids=["trigger", "control"])
def test_a_refused_conditional_write_does_not_spoil_the_union(is_refused):
    def write_until(condition):
        def step():
            positions.append(cluster.append("s", insert={"r": [[-1, random.randbytes(9000).hex()]]}))
            return condition()

        eventually(step, 70, pause=0.5)

    texts, positions = [random.Random(n).randbytes(4500).hex() for n in range(2400)], []
    with Cluster(FILES, *FLAGS, "--retention", "20s", hosts=3) as cluster:
        one, _, three = (Path(cluster.nodes("log", host)[0]["dir"]) for host in (1, 2, 3))
        for start in range(0, 2400, 200):
            cluster.append("s", insert={"r": [[n, texts[n]] for n in range(start, start + 200)]})
        write_until(lambda: all(indexes(it, "entries")[0] > 1 and indexes(it, "state")[0] > 100 for it in (one, three)))
        write_until(lambda: True)
        cluster.write("s", delete={"r": [[100, None]]})
        if is_refused:
            body = {"if_positions": {"s": positions[-1]}, "insert": {"r": [[-2, "refused"]]}}
            if cluster.call("source:s", "POST", "/v1/sources/s/transactions", body)[0] != 409:
                raise RuntimeError("it is not refused")
        last = indexes(one, "checkpoint")[-1]
        write_until(lambda: indexes(one, "checkpoint")[-1] > last)
        goal = indexes(one, "checkpoint")[-1] + 1
        write_until(lambda: indexes(one, "checkpoint")[-1] >= goal)
        # Host 3 must have the entries up to wherever host 1 compacts, which may be two checkpoints beyond the goal.
        for _ in range(2):
            further = indexes(one, "checkpoint")[-1]
            write_until(lambda further=further: min(indexes(it, "checkpoint")[-1] for it in (one, three)) > further)
        cluster.crash(3)
        write_until(lambda: indexes(one, "state")[0] >= goal)
        cluster.stop()
        damage(one, "source-s.*.rows", texts[500])
        damage(three, "source-s.*.rows", texts[100])
        damage(three, "source-s.*.rows", texts[900])
        recovered = recover(cluster, "network.toml", f"--folder={one}", f"--folder={three}")
        assert [it["position"] for it in recovered["sources"]] == positions[-1:], findings(recovered, "writes_lost")
