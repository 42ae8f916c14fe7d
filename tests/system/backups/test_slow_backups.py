"""A backup may take longer than the retention, as its logs are pinned.

A change of leader may end so slow a backup, as docs/backups.md says. A run that has one shows nothing.
"""

import http.client
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Cluster, HarnessError, eventually
from harness.command import start
from harness.faults import library
from harness.steps import STEADY, run

pytestmark = pytest.mark.timeout(300)

FILES = {"s.dl": ".decl item(text: symbol)", "network.toml": 'sources.a.schema = "s.dl"\nsources.b.schema = "s.dl"'}
CLOCK_BEHIND = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int outcome = ((int (*)(clockid_t, struct timespec *))dlsym(RTLD_NEXT, "clock_gettime"))(clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec -= 3590;
    return outcome;
}
"""


def fill(cluster, megabytes):
    for _ in range(megabytes // 2):
        cluster.append("a", insert={"item": [[os.urandom(500).hex()] for _ in range(2000)]})


def keep_writing(cluster, source, seconds):
    for _ in range(seconds):
        cluster.append(source, insert={"item": [[os.urandom(500).hex()]]})
        time.sleep(1)


def elections(cluster):
    return cluster.log().count("is elected leader")


def stalled_backup(cluster, **environment):
    """A `cutwater backup` that is paused after its first megabyte, as by a slow disk or link."""
    backup = start(cluster, "backup", cluster.folder / "saved", CUTWATER_URL=cluster.urls()[0], **environment)
    eventually(lambda: any(draft.stat().st_size > 1 << 20 for draft in cluster.folder.glob(".tmp*")), 30, 0.001)
    backup.signal(signal.SIGSTOP)
    return backup


def goes_on(backup):
    backup.signal(signal.SIGCONT)
    return backup.process.wait(60) == 0


def is_whole(response):
    try:
        return bool(response.read())
    except (OSError, http.client.HTTPException):
        return False


@pytest.mark.bug(187)
def test_a_backup_goes_on_after_a_stall_of_35_seconds():
    with Cluster(FILES, "--retention", "4s", *STEADY) as cluster:
        fill(cluster, 60)
        before = elections(cluster)
        backup = stalled_backup(cluster)
        keep_writing(cluster, "a", 35)
        assert goes_on(backup) or elections(cluster) > before, backup.said()


@pytest.mark.bug(187)
def test_a_second_backup_leaves_a_slow_one_its_pins():
    for _ in range(5):
        with Cluster(FILES, "--retention", "4s") as cluster:
            fill(cluster, 60)
            before = elections(cluster)
            backup = stalled_backup(cluster)
            time.sleep(1)
            run(cluster, "backup", cluster.folder / "second")
            keep_writing(cluster, "b", 14)
            if goes_on(backup):
                return
            assert elections(cluster) > before, backup.said()
    raise HarnessError("leaders changed in every run")


@pytest.mark.bug(187)
def test_five_slow_backups_at_once_are_all_saved():
    def load():
        while True:
            cluster.once("source:b", "POST", "/v1/sources/b/transactions", {"insert": {"item": [["x"]]}}, url=gateway)
            time.sleep(0.01)

    def is_saved(number):
        time.sleep(0.3 * number)
        try:
            response = cluster.open("operator", "GET", "/v1/backup", url=gateway)
            assert response.status == 200
            for _ in range(10):
                response.read(1 << 20)
                time.sleep(1)
        except (OSError, http.client.HTTPException):
            return False
        return is_whole(response)

    with Cluster(FILES, "--retention", "2s", *STEADY) as cluster, ThreadPoolExecutor(5) as pool:
        gateway = cluster.urls()[0]
        fill(cluster, 40)
        threading.Thread(target=load, daemon=True).start()
        for _ in range(5):
            before = elections(cluster)
            saved = list(pool.map(is_saved, range(5)))
            if all(saved):
                return
            assert elections(cluster) > before, saved
        raise HarnessError("leaders changed in every run")


@pytest.mark.bug(187)
def test_a_backup_keeps_its_pins_when_another_of_the_same_cut_ends():
    def begin():
        response = cluster.open("operator", "GET", "/v1/backup", url=cluster.urls()[0])
        response.read(1 << 18)
        return response

    with Cluster(FILES, "--retention", "3s", *STEADY) as cluster, ThreadPoolExecutor() as pool:
        fill(cluster, 40)
        time.sleep(6)  # The log compacts those rows.
        before, slow = elections(cluster), []
        for n in range(12):
            cluster.write("a", insert={"item": [[str(n)]]})
            time.sleep(0.1)
            other = pool.submit(is_whole, begin())
            slow.append(begin())
            assert other.result()
        keep_writing(cluster, "a", 10)
        assert all(map(is_whole, slow)) or elections(cluster) > before


@pytest.mark.slow
@pytest.mark.bug(240)
def test_a_backup_outlasts_the_hour_of_a_token_that_it_has_signed():
    """To spare the hour, the command's clock is 59 minutes and 50 s behind."""
    with Cluster(FILES, *STEADY) as cluster:
        shim = library(cluster, CLOCK_BEHIND)
        fill(cluster, 60)
        backup = stalled_backup(cluster, LD_PRELOAD=shim)
        time.sleep(15)
        assert goes_on(backup), backup.said()
