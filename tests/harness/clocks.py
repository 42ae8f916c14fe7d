"""Wrong clocks, as libraries for `LD_PRELOAD`."""

import time
from datetime import datetime
from functools import partial

import pytest

from .cluster import Cluster
from .faults import library
from .steps import status
from .waiting import eventually

# The time of day is ahead by as many seconds as the file that AHEAD names has bytes.
FAST_CLOCK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    static int (*true_time)(clockid_t, struct timespec *);
    if (!true_time) true_time = dlsym(RTLD_NEXT, "clock_gettime");
    int result = true_time(clock, now);
    struct stat file;
    if (clock == CLOCK_REALTIME && getenv("AHEAD") && !stat(getenv("AHEAD"), &file)) now->tv_sec += file.st_size;
    return result;
}
"""

# A process's clocks are behind by as many seconds as the files `wall-PID` and `steady-PID` in FOLDER have bytes.
SLOW_CLOCKS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    static int (*true_time)(clockid_t, struct timespec *);
    if (!true_time) true_time = dlsym(RTLD_NEXT, "clock_gettime");
    int result = true_time(clock, now);
    char name[512];
    struct stat file;
    snprintf(name, sizeof name, "FOLDER/%s-%d", clock == CLOCK_REALTIME ? "wall" : "steady", getpid());
    if ((clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC) && !stat(name, &file)) now->tv_sec -= file.st_size;
    return result;
}
"""


class FastClock:
    """The time of day of all that a test starts from now on."""

    def __init__(self, cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
        self.cluster, self.file = cluster, cluster.folder / "ahead"
        monkeypatch.setenv("LD_PRELOAD", library(cluster, FAST_CLOCK))
        monkeypatch.setenv("AHEAD", str(self.file))
        # Its tokens outlast a leap.
        monkeypatch.setattr(cluster, "token", partial(cluster.token, seconds=86_400))

    def leap(self, seconds: float = 0) -> None:
        """Sets it two hours ahead until a cut has that time, and for so many seconds more, and corrects it."""
        self.file.write_bytes(bytes(7200))
        eventually(lambda: datetime.fromisoformat(status(self.cluster)["time"]).timestamp() > time.time() + 3600)
        time.sleep(seconds)
        self.file.unlink()
