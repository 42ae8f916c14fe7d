"""A host testifies to each write that it has confirmed, though no cut names it. That stops no sound cluster."""

import itertools
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import pytest
from harness import HarnessError, eventually, recovery, wait_for
from harness.faults import filter_packets, library, links, pass_packets
from harness.folders import do_without, why_it_waits
from harness.hosts import FILES, Hosts, SixHosts
from harness.steps import apply, run

SOURCE = 4, 5, 6
# Keeps the first host's witness files as of their last syncs. Their writes and syncs hang while `hangs` exists.
DISK = r"""
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int awaits(int file, char *path) {
    char name[4096];
    snprintf(name, sizeof name, "/proc/self/fd/%d", file);
    if (readlink(name, path, 4095) <= 0 || !strstr(path, "/data-1/seen-by-")) return 0;
    snprintf(name, sizeof name, "%s/hangs", getenv("SYNCED"));
    while (!access(name, F_OK)) usleep(10000);
    return 1;
}
ssize_t pwrite64(int file, const void *bytes, size_t size, off_t at) {
    char path[4096] = {0};
    awaits(file, path);
    return syscall(SYS_pwrite64, file, bytes, size, at);
}
int fdatasync(int file) {
    char path[4096] = {0}, copy[4096], bytes[1 << 16];
    if (awaits(file, path)) {
        snprintf(copy, sizeof copy, "%s%s", getenv("SYNCED"), strrchr(path, '/'));
        int from = open(path, O_RDONLY), to = open(copy, O_WRONLY | O_CREAT, 0600);
        if (write(to, bytes, read(from, bytes, sizeof bytes)) < 0) abort();
        close(from), close(to);
    }
    return syscall(SYS_fdatasync, file);
}
"""
SLOW_READS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>
int open64(const char *path, int flags, int mode) {
    if (strstr(path, "/data-1/seen-by-")) usleep(1500000);
    return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
"""


@pytest.fixture
def cluster(monkeypatch):
    cluster = SixHosts()
    (cluster.folder / "synced").mkdir()
    monkeypatch.setenv("SYNCED", str(cluster.folder / "synced"))
    monkeypatch.setenv("LD_PRELOAD", library(cluster, DISK))
    with cluster:
        cluster.add(1)
        cluster.assert_serves_all(1)
        eventually(lambda: recovery.is_healthy(cluster))
        yield cluster


def snapshot(cluster):
    with cluster.paused(*SOURCE):
        return recovery.Snapshot(cluster, map(cluster.data, SOURCE))


def hold(cluster, host=1):
    part = {"producer": "loader", "seq": 1, "continued": True, "insert": {"item": [[len(cluster.keys) + 1]]}}
    status, answer = cluster.call("source:s", "POST", "/v1/sources/s/transactions", part, url=cluster.url(host))
    assert status == 200, answer
    cluster.keys.append(answer["position"])


def lose_power(cluster):
    cluster.crash(1)
    for file in cluster.data(1).glob("seen-by-*"):
        file.unlink()
    for file in (cluster.folder / "synced").glob("seen-by-*"):
        shutil.copy(file, cluster.data(1))


def assert_confirms_nothing(cluster, host, patience=10):
    status, written = cluster.offer(99, host, patience=patience)
    assert status != 200, f"{len(cluster.keys)} writes were confirmed, and the next got {written}"


@pytest.mark.bug(417)
@pytest.mark.parametrize(
    ("uncut", "witness"),
    [("held", "runs on"), ("held", "loses power"), ("held", "stays down"), ("no cuts", "loses power")],
)
def test_a_source_that_is_behind_what_a_host_has_confirmed_waits_for_its_latest_folders(cluster, uncut, witness):
    if uncut == "held":
        hold(cluster)
    else:
        cluster.crash(2, 3)
        time.sleep(6)  # Until it has stepped down, the leader still logs cuts.
    old = snapshot(cluster)
    for _ in range(3):
        cluster.add(1)
    time.sleep(4)  # Nothing shows when a host has synced and told what it knows.

    cluster.crash(*SOURCE)
    if witness != "runs on":
        lose_power(cluster)
    latest = recovery.Snapshot(cluster, map(cluster.data, SOURCE))
    old.put_back()
    recovery.launch(cluster, *SOURCE, *[1] * (witness == "loses power"), *[2, 3] * (uncut == "no cuts"))
    assert_confirms_nothing(cluster, 2)
    assert "behind the host 127.0.0.1, which knows of entries of the source s" in why_it_waits(cluster)

    cluster.crash(*SOURCE)
    latest.put_back()
    recovery.launch(cluster, *SOURCE)
    if witness == "stays down":
        assert_waits_for_the_first_host(cluster)
        do_without(cluster, [1], [2, 3])
    cluster.add(2)


@pytest.mark.bug(417)
def test_a_write_counts_though_every_host_is_killed_just_after_it(cluster):
    old = snapshot(cluster)
    hold(cluster)
    for _ in range(5):
        cluster.add(1)
    cluster.crash()
    old.put_back()
    recovery.launch(cluster)
    assert_confirms_nothing(cluster, 2)


def is_reported(cluster):
    status, report = cluster.once("operator", "GET", "/v1/status", timeout=5)
    return status == 200 and report.get("lost_history_on") == ["127.0.0.1"]


def remove_the_servers_notes(cluster):
    for file in cluster.folder.glob("data-*/nodes/log-*/recent-writes*"):
        file.unlink()


def go_on_without_the_notes(cluster):
    """Gives the places of the gateway's files, each with where it is now."""
    old = snapshot(cluster)
    hold(cluster)
    for _ in range(5):
        cluster.add(1)
    cluster.crash()
    old.put_back()
    remove_the_servers_notes(cluster)
    aside = {file: file.rename(cluster.folder / file.name) for file in cluster.data(1).glob("seen-by-gateway*")}
    recovery.launch(cluster)
    del cluster.keys[1:]
    cluster.add(2)
    return aside


@pytest.mark.bug(453)
def test_a_later_write_does_not_erase_the_note_of_one_that_is_lost(cluster):
    [(file, copy)] = go_on_without_the_notes(cluster).items()
    eventually(lambda: recovery.is_healthy(cluster))
    cluster.crash(1)
    copy.rename(file)
    # Until this is gone, the host cannot read its notes, and so tells nobody of them.
    (unreadable := file.with_name("seen-by-another")).mkdir()
    recovery.launch(cluster, 1)
    for _ in range(3):
        before = file.read_bytes()
        cluster.add(1)
        eventually(lambda before=before: file.read_bytes() != before)
    unreadable.rmdir()
    assert wait_for(lambda: is_reported(cluster), 40), "the loss is silent"


@pytest.mark.bug(417)
def test_a_write_that_the_source_has_gone_on_without_is_reported_and_stops_no_later_start(cluster):
    for file, copy in go_on_without_the_notes(cluster).items():
        copy.rename(file.with_name("seen-by-a-former-gateway"))
    assert wait_for(lambda: is_reported(cluster), 40), "the loss is silent"
    cluster.crash()
    recovery.launch(cluster)
    cluster.add(1)
    cluster.assert_serves_all(1)
    eventually(lambda: is_reported(cluster))


@pytest.mark.bug(431)
@pytest.mark.slow
def test_a_write_counts_though_its_host_has_told_nobody_and_stays_down(cluster):
    old = snapshot(cluster)
    cluster.ups[1].send_signal(signal.SIGSTOP)
    hold(cluster)
    cluster.add(1)
    cluster.crash(1, *SOURCE)
    old.put_back()
    recovery.launch(cluster, *SOURCE)
    assert_confirms_nothing(cluster, 2, patience=60)


@pytest.mark.bug(431)
def test_the_cut_logs_servers_know_of_a_write_before_its_client_does(cluster):
    old = snapshot(cluster)
    cluster.ups[1].send_signal(signal.SIGSTOP)
    hold(cluster)
    cluster.add(1)
    cluster.crash(1, *SOURCE)
    latest = recovery.Snapshot(cluster, map(cluster.data, SOURCE))
    old.put_back()
    recovery.launch(cluster, *SOURCE)
    assert_confirms_nothing(cluster, 2)
    assert "which knows of entries of the source s, up to position 3" in why_it_waits(cluster)

    cluster.crash(*SOURCE)
    latest.put_back()
    recovery.launch(cluster, *SOURCE)
    assert_waits_for_the_first_host(cluster)
    do_without(cluster, [1], [2, 3])
    cluster.add(2)


@pytest.mark.bug(458)
def test_a_write_counts_though_its_host_goes_back_too_and_all_others_restart(cluster):
    hold(cluster)
    old = snapshot(cluster)
    for _ in range(3):
        cluster.add(4)
    recovery.await_more_cuts(cluster)
    cluster.crash()
    old.put_back()
    recovery.launch(cluster)
    assert_confirms_nothing(cluster, 2)
    assert "which knows of entries of the source s, up to position 5" in why_it_waits(cluster)


@pytest.mark.bug(431)
@pytest.mark.slow
def test_a_write_counts_though_its_source_was_cut_off_and_its_host_stays_down(cluster):
    old = snapshot(cluster)
    cluster.ups[1].send_signal(signal.SIGSTOP)
    cut_servers, own = (
        [node for host in hosts for node in cluster.nodes("log", host)] for hosts in ((1, 2, 3), SOURCE)
    )
    filter_packets(*(f"tcp dport {links(dialer, server)} drop" for dialer in cut_servers for server in own))
    hold(cluster)
    cluster.add(1)
    cluster.crash(1, *SOURCE)
    old.put_back()
    recovery.launch(cluster, *SOURCE)
    assert_confirms_nothing(cluster, 2, patience=90)


def write_cut_off_and_crash(cluster, partition):
    """With `resets`, the cut log's servers see only that the source's links close, and that they cannot dial it."""

    def is_linked(pair):
        with suppress(HarnessError):
            return links(*pair)

    def to(server):
        return f"ip daddr {server['host']} tcp dport {server['port']}"

    cluster.ups[1].send_signal(signal.SIGSTOP)
    cut_servers, own = ([cluster.nodes("log", host)[0] for host in hosts] for hosts in ((1, 2, 3), SOURCE))
    pairs = list(itertools.product(cut_servers, own))
    if partition == "resets":
        old = [f"{to(server)} tcp sport {links(dialer, server)}" for dialer, server in pairs]
        new = [f"{to(server)} tcp flags & (syn | ack) == syn" for server in own]
        filter_packets(*(f"{rule} reject with tcp reset" for rule in old + new))
        eventually(lambda: not any(map(is_linked, pairs)))
    else:
        filter_packets(*(f"tcp sport {it['port']} tcp dport {links(dialer, it)} drop" for dialer, it in pairs))
    hold(cluster)
    cluster.add(1)
    cluster.crash(1, *SOURCE)
    if partition == "resets":
        pass_packets()


def waits_for_the_first_host(cluster):
    status, report = cluster.once("operator", "GET", "/v1/status", timeout=5)
    return status == 200 and any("has yet to hear 127.0.0.1 (" in (it.get("why") or "") for it in report["nodes"])


def await_the_source(cluster):
    """Until each of its servers has caught up, and has a cut that was taken after this call."""

    def report():
        status, report = cluster.once("operator", "GET", "/v1/status", url=cluster.url(2), timeout=5)
        return report if status == 200 and report.get("cut") else None

    def have_caught_up():
        nodes = eventually(report)["nodes"]
        return all(it["health"] == "healthy" and it["cut"] > cut for it in nodes if it["name"] in names)

    names, cut = [cluster.nodes("log", host)[0]["name"] for host in SOURCE], eventually(report)["cut"]
    eventually(have_caught_up)


def assert_waits_for_the_first_host(cluster):
    """It offers what the next `add` will, as a write that has had no answer may yet be logged."""

    def waits():
        status, written = cluster.offer(len(cluster.keys) + 1, 2, patience=1)
        assert status != 200, f"{len(cluster.keys)} writes were confirmed, and the next got {written}"
        return waits_for_the_first_host(cluster)

    eventually(waits, 90)


@pytest.mark.bug(431)
@pytest.mark.parametrize(("partition", "way_on"), [("silence", "host"), ("silence", "waiver"), ("resets", "host")])
def test_a_source_that_was_cut_off_waits_for_a_host_that_is_down(cluster, partition, way_on):
    old = snapshot(cluster)
    write_cut_off_and_crash(cluster, partition)
    latest = recovery.Snapshot(cluster, map(cluster.data, SOURCE))
    if way_on == "host":
        old.put_back()
    recovery.launch(cluster, *SOURCE)
    assert_waits_for_the_first_host(cluster)
    if way_on == "host":
        recovery.launch(cluster, 1)
        assert "which knows of entries of the source s, up to position 3" in why_it_waits(cluster)
        cluster.crash(*SOURCE)
        latest.put_back()
        recovery.launch(cluster, *SOURCE)
    else:
        do_without(cluster, [1], [2, 3])
    cluster.add(2)


@pytest.mark.bug(431)
def test_a_write_counts_though_a_partition_and_a_revert_pass_for_a_quick_restart(cluster):
    old = snapshot(cluster)
    write_cut_off_and_crash(cluster, "resets")
    old.put_back()
    recovery.launch(cluster, *SOURCE)
    assert_waits_for_the_first_host(cluster)


@pytest.mark.bug(431)
def test_each_restart_of_two_of_a_sources_servers_waits_for_a_host_that_is_down(cluster):
    cluster.crash(1, *SOURCE)
    recovery.launch(cluster, *SOURCE)
    assert_waits_for_the_first_host(cluster)
    do_without(cluster, [1], [2, 3])
    cluster.add(2)

    await_the_source(cluster)
    cluster.crash(4, 5)
    recovery.launch(cluster, 4, 5)
    assert_waits_for_the_first_host(cluster)
    recovery.launch(cluster, 1)
    cluster.add(2)
    cluster.assert_serves_all(1)


@pytest.mark.bug(331)
def test_a_host_has_synced_its_note_of_a_write_when_it_answers(cluster):
    hangs = cluster.folder / "synced/hangs"

    def synced():
        return [file.read_bytes() for file in hangs.parent.glob("seen-by-gateway*")]

    def write_promptly():
        """Gives the snapshot from before a write, unless that took so long that the host's disk may count as hung."""
        hangs.unlink(missing_ok=True)
        old = snapshot(cluster)
        for _ in range(4):  # By then the disk has caught up with all earlier writes.
            before = synced()
            eventually(lambda before=before: synced() != before)
        hangs.touch()
        with ThreadPoolExecutor() as pool:
            began, write = time.monotonic(), pool.submit(cluster.add, 1)
            if wait([write], 0.15).not_done:
                hangs.unlink()
            write.result()
        hangs.touch()
        return old if time.monotonic() - began < 0.5 else None

    hold(cluster)
    old = eventually(write_promptly, 120)
    # No other host has synced anything of that write.
    lose_power(cluster)
    cluster.crash()
    remove_the_servers_notes(cluster)
    hangs.unlink()
    old.put_back()
    recovery.launch(cluster)
    assert_confirms_nothing(cluster, 2)
    assert "history has gone back" in why_it_waits(cluster)


@pytest.mark.bug(454)
def test_a_source_is_checked_though_its_hosts_start_with_a_catalog_that_lacks_it(cluster):
    def offer(key, patience=60):
        body = {"producer": "p", "seq": key, "insert": {"item": [[key]]}}
        target = f"/v1/sources/{new}/transactions"
        return cluster.call(f"source:{new}", "POST", target, body, url=cluster.url(1), timeout=3, patience=patience)

    # As on disks that have been too full for a later catalog.
    before_the_revision = snapshot(cluster)
    labels = {file: file.read_bytes() for file in cluster.folder.glob("data-[456]/nodes/log-*/label")}
    apply(
        cluster, {"network.toml": FILES["network.toml"] + "".join(f'[sources.{it}]\nschema = "s.dl"\n' for it in "tuv")}
    )
    new = eventually(lambda: sorted(set(cluster.nodes("log", 4)[0]["sources"]) - {"s"}))[0]
    assert offer(1)[0] == 200
    with cluster.paused(*SOURCE):
        old = recovery.Snapshot(cluster, recovery.log_folders(cluster, "s"))
    assert offer(2)[0] == 200
    recovery.await_more_cuts(cluster)
    cluster.crash(*SOURCE)
    before_the_revision.put_back()
    old.put_back()
    for file, label in labels.items():
        file.write_bytes(label)
    cluster.define(FILES)

    with cluster.paused(1, 2, 3):
        recovery.launch(cluster, *SOURCE)
        for host in SOURCE:
            cluster.ups[host].send_signal(signal.SIGSTOP)
    wait_for(lambda: "waits for the latest catalog" in cluster.log(4), 20)
    for host in SOURCE:
        cluster.ups[host].send_signal(signal.SIGCONT)
    status, written = offer(3, patience=8)
    assert status != 200, f"2 writes were confirmed, and the next got {written}"
    # An election after the snapshot may have given another log an entry too, and only one is named.
    assert "history has gone back: log-3 on 127.0.0.4" in why_it_waits(cluster)


def test_a_host_testifies_though_each_read_of_its_notes_is_slow(monkeypatch):
    cluster = Hosts()
    with cluster:
        cluster.add()
        cluster.crash()
        monkeypatch.setenv("LD_PRELOAD", library(cluster, SLOW_READS))
        recovery.launch(cluster)
        cluster.add()


@pytest.mark.bug(455)
@pytest.mark.parametrize("witness", ["host", "server"])
def test_recover_reports_the_writes_that_only_a_witness_knows_of(cluster, witness):
    def losses():
        folders = (f"--folder={it}" for it in cluster.folder.glob("data-*/nodes/log-*"))
        return recovery.findings(recovery.recover(cluster, "network.toml", *folders), "writes_lost")

    old = snapshot(cluster)
    hold(cluster)
    cluster.add(1)
    [file] = cluster.data(1).glob("seen-by-gateway*")
    for _ in range(3):
        before = file.read_bytes()[:4096]
        eventually(lambda before=before: file.read_bytes()[:4096] != before)
    cluster.crash()
    assert losses() == []
    old.put_back()
    remove_the_servers_notes(cluster) if witness == "host" else file.unlink()
    assert losses() == [{"source": "s", "first": 2, "last": 3}]


def test_no_write_and_no_start_of_one_server_waits_for_a_witness(cluster):
    (cluster.folder / "synced/hangs").touch()
    hold(cluster)
    cluster.add(1)
    for host, down in zip(SOURCE, [(), (1,), ()], strict=True):
        cluster.crash(host, *down)
        cluster.add(2)
        recovery.launch(cluster, host)
        await_the_source(cluster)
        cluster.add(2)


def test_no_kill_under_load_passes_for_a_loss(cluster):
    hold(cluster)
    positions, keys, is_over = [], itertools.count(100), threading.Event()

    def write(host):
        while not is_over.is_set():
            status, answer = cluster.offer(next(keys), host, patience=2)
            positions.extend([answer["position"]] if status == 200 else [])

    def await_writes():
        enough = len(positions) + 30
        eventually(lambda: len(positions) > enough, 90)

    writers = [threading.Thread(target=write, args=[host]) for host in (1, 1, 3, 5)]
    for writer in writers:
        writer.start()
    try:
        for hosts in (4, 5), (1, 2), (1, *SOURCE), (6,), (1, 2, 3, *SOURCE):
            await_writes()
            cluster.crash(*(host for host in hosts if host != 1))
            if 1 in hosts:
                lose_power(cluster)
            recovery.launch(cluster, *hosts)
        await_writes()
    finally:
        is_over.set()
        for writer in writers:
            writer.join()
    assert len(set(positions)) == len(positions)
    for host in range(1, 7):
        assert "gone back:" not in cluster.log(host) and "have been lost" not in cluster.log(host)


@pytest.mark.parametrize("command", ["backup", "recover"])
def test_what_a_host_has_confirmed_before_a_restore_does_not_stop_the_new_cluster(cluster, command):
    if command == "backup":
        run(cluster, "backup", cluster.folder / "recovered")
    old = snapshot(cluster)
    hold(cluster)
    for _ in range(30):
        cluster.add(1)
    cluster.crash()
    old.put_back()
    if command == "recover":
        recovery.recover(
            cluster, "network.toml", *(f"--folder={it}" for it in cluster.folder.glob("data-*/nodes/log-*"))
        )
    [seen] = [file.read_bytes() for file in cluster.data(1).glob("seen-by-gateway*")]
    recovery.restore(cluster, *cluster.flags, hosts=6)
    eventually(lambda: recovery.is_healthy(cluster))
    cluster.crash()
    (cluster.data(1) / "seen-by-a-former-gateway").write_bytes(seen)
    recovery.launch(cluster)
    del cluster.keys[1:]
    cluster.add(1)
    cluster.assert_serves_all(1)
    assert not cluster.ok("operator", "GET", "/v1/status").get("lost_history_on")
