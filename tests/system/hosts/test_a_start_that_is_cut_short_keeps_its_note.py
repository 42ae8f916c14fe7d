"""A log server that is killed while it starts must still go on beside a dead replica at its next start.

Steps. Three hosts whose syncs take 20 ms. Host 3 is dead. The log server of host 1 is killed, and is killed again
while it starts, just after it has replaced its write-ahead log. Its supervisor starts it a third time. The control
waits with the second kill until the server runs. No machine reboots.
"""

import os
import time
from pathlib import Path

import pytest
from harness import eventually
from harness.faults import library
from harness.hosts import Hosts

SLOW_SYNCS = r"""
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) { usleep(20000); return syscall(SYS_fsync, file); }
int fdatasync(int file) { usleep(20000); return syscall(SYS_fdatasync, file); }
"""


@pytest.mark.slow
@pytest.mark.bug(1063)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_start_that_is_cut_short_keeps_its_note(trigger):
    cluster = Hosts()
    os.environ["LD_PRELOAD"] = library(cluster, SLOW_SYNCS)
    with cluster:
        cluster.add()
        cluster.settle()
        cluster.crash(3)
        cluster.add(1)
        for key in range(3, 6):
            time.sleep(1)
            first = cluster.node("log-0")
            cluster.signal("log-0")
            old = min(Path(first["dir"]).glob("all.*.ahead"))
            eventually(lambda old=old: not old.exists(), pause=0.001)
            if not trigger:
                time.sleep(3)
            eventually(lambda first=first: cluster.node("log-0").get("pid") not in (None, first["pid"]), pause=0.001)
            cluster.signal("log-0")

            status, answer = cluster.offer(key, patience=30)
            assert status == 200, f"{answer}\n{cluster.log(1)[-600:]}"
