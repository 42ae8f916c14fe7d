"""A host's disk that can fail: ext4 on a loop device, over a thin volume in memory. It needs root, mkfs.ext4, fstrim,
fsfreeze and cc.

The file system is real, and so is what the kernel does with the pages that it could not write. It is mounted so that a
loss of power keeps little that was not synced. But any sync commits ext4's whole journal, so a folder that is never
synced goes unnoticed.
"""

import contextlib
import fcntl
import os
import shutil
import struct
import subprocess
import time

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)
SHIM = r"""
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
static int sync_by(long call, int file) {
    while (!access(MARKS "/hangs", F_OK)) usleep(20000);
    if (!access(MARKS "/fails", F_OK)) return errno = EIO, -1;
    return access(MARKS "/lies", F_OK) ? syscall(call, file) : 0;
}
int fsync(int file) { return sync_by(SYS_fsync, file); }
int fdatasync(int file) { return sync_by(SYS_fdatasync, file); }
"""


def run(*words, **how):
    subprocess.run([*map(str, words)], check=True, stdout=subprocess.DEVNULL, **how)


class Disk:
    def __init__(self, path):
        self.path, self.pool, self.marks = (
            path,
            path.with_name(f"pool-{path.name}"),
            path.with_name(f"marks-{path.name}"),
        )
        self.pool.mkdir(), self.marks.mkdir()
        self.volume, self.environment = self.pool / "volume", {"LD_PRELOAD": str(self.marks / "shim.so")}
        run(
            "cc",
            "-shared",
            "-fPIC",
            f'-DMARKS="{self.marks}"',
            "-o",
            self.marks / "shim.so",
            "-xc",
            "-",
            input=SHIM.encode(),
        )
        run("mount", "-t", "tmpfs", "-o", "size=5g", "none", self.pool)
        run("truncate", "-s", "4G", self.volume)
        run(
            "mkfs.ext4",
            "-q",
            "-m",
            0,
            "-N",
            32768,
            "-J",
            "size=16",
            "-O",
            "^resize_inode",
            "-E",
            "packed_meta_blocks=1,nodiscard,lazy_itable_init=0,lazy_journal_init=0",
            self.volume,
        )
        run(
            "fallocate", "-l", "40m", self.volume
        )  # The file system's own blocks can be written even when the pool is full.
        self.mount()

    def mount(self):
        run("mount", "-o", "loop,noatime,noauto_da_alloc,data=writeback,commit=600", self.volume, self.path)

    def die(self):
        """Nothing more reaches the volume, and every call fails."""
        with contextlib.suppress(OSError):  # It is dead already.
            folder = os.open(self.path, os.O_RDONLY)
            try:
                fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING)
            finally:
                os.close(folder)

    def reboot(self):
        """Forgets the kernel's cache. The host's processes must have been killed."""
        deadline = time.time() + 30
        while subprocess.run(["umount", self.path], capture_output=True).returncode:
            if time.sleep(0.05) or time.time() > deadline:
                raise TimeoutError(f"{self.path} is still in use")
        self.mount()

    @contextlib.contextmanager
    def sync_that(self, behaviour):
        """Every sync `hangs`, `fails` or `lies`."""
        (self.marks / behaviour).touch()
        try:
            yield
        finally:
            (self.marks / behaviour).unlink()

    @contextlib.contextmanager
    def frozen(self):
        """Every write hangs."""
        run("fsfreeze", "--freeze", self.path)
        try:
            yield
        finally:
            run("fsfreeze", "--unfreeze", self.path)

    @contextlib.contextmanager
    def refusing(self):
        """The volume refuses new blocks, so writeback fails after `write` has succeeded."""
        run("fstrim", self.path)
        while subprocess.run(
            ["mount", "-o", f"remount,size={shutil.disk_usage(self.pool).used + 65536}", self.pool], capture_output=True
        ).returncode:
            pass
        try:
            yield
        finally:
            run("mount", "-o", "remount,size=5g", self.pool)

    @contextlib.contextmanager
    def full(self):
        filler = os.open(self.path / "filler", os.O_WRONLY | os.O_CREAT)
        try:
            for piece in (1 << 28, 1 << 22, 1 << 16, 1 << 12):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(filler, os.fstat(filler).st_size, piece)
            yield
        finally:
            os.close(filler), os.unlink(self.path / "filler")
            run("sync", "-f", self.path)  # Until then ext4 does not hand out the blocks again.
