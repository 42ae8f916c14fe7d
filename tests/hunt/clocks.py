"""A host's wall clock that can be set while its processes run. It needs cc."""

import struct
import subprocess

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
static int (*true_time)(clockid_t, struct timespec *);
static volatile long *offset;
__attribute__((constructor)) static void begin(void) {
    int file = open(OFFSET, O_RDONLY);
    true_time = dlsym(RTLD_NEXT, "clock_gettime");
    offset = mmap(0, sizeof *offset, PROT_READ, MAP_SHARED, file, 0);
    close(file);
}
int clock_gettime(clockid_t clock, struct timespec *now) {
    if (!offset) begin();
    int result = true_time(clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec += *offset;
    return result;
}
"""


class Clock:
    def __init__(self, folder):
        folder.mkdir()
        self.offset, self.environment = folder / "offset", {"LD_PRELOAD": str(folder / "shim.so")}
        self.offset.write_bytes(struct.pack("q", 0))
        subprocess.run(
            ["cc", "-shared", "-fPIC", f'-DOFFSET="{self.offset}"', "-o", folder / "shim.so", "-xc", "-"],
            input=SHIM.encode(),
            check=True,
        )

    def set(self, seconds_ahead):
        with open(self.offset, "r+b") as file:
            file.write(struct.pack("q", seconds_ahead))
