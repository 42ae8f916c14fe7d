"""Faults of a machine: limits on a process, altered system calls, a full disk and lost packets.

Each lasts until the test ends, as that has its own process, mounts and network.
"""

import os
import subprocess
from pathlib import Path

import pytest

from .cluster import BINARY, PORT, Cluster, Node
from .waiting import HarnessError

# Reading the file that BAD names fails, as at a bad sector.
BAD_SECTOR = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_bad(int fd) {
    struct stat bad, file;
    return getenv("BAD") && !stat(getenv("BAD"), &bad) && !fstat(fd, &file) && bad.st_ino == file.st_ino
        && bad.st_dev == file.st_dev && (errno = EIO);
}
ssize_t read(int fd, void *to, size_t size) { return is_bad(fd) ? -1 : syscall(SYS_read, fd, to, size); }
ssize_t pread64(int fd, void *to, size_t size, off64_t at) {
    return is_bad(fd) ? -1 : syscall(SYS_pread64, fd, to, size, at);
}
"""


def require_root() -> None:
    if os.getuid() != 0:
        pytest.skip("it needs root")


def limit(cluster: Cluster, option: str, value: int, binary: str = BINARY) -> Cluster:
    """Puts what the cluster starts from now on under a `ulimit`."""
    script = cluster.folder / "limited"
    script.write_text(f'#!/bin/sh\nulimit {option} {value}\nexec "{binary}" "$@"\n')
    script.chmod(0o755)
    cluster.binary = str(script)
    return cluster


def library(cluster: Cluster, source: str) -> str:
    """Compiles C into a library for LD_PRELOAD, and gives that variable's value, which keeps the test's handicap."""
    cluster.define({"shim.c": source})
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "shim.so", "shim.c", "-ldl"], cwd=cluster.folder, check=True)
    return f"{os.environ.get('HANDICAP_LIBRARY', '')} {cluster.folder / 'shim.so'}".strip()


def mount_disk(folder: Path) -> None:
    """Makes the folder, as a file system of its own."""
    require_root()
    folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8g", "disk", folder], check=True)


def fill_disk(folder: Path) -> None:
    """Shrinks a file system of `mount_disk` to what it holds."""
    disk = os.statvfs(folder)
    size = (disk.f_blocks - disk.f_bfree) * disk.f_bsize
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"remount,size={size}", "disk", folder], check=True)


def filter_packets(*rules: str, hook: str = "input") -> None:
    """Adds rules of nftables. They may keep ports in the set `@marked`."""
    require_root()
    chain = f"chain c {{ type filter hook {hook} priority 0; {'; '.join(rules)}; }}"
    subprocess.run(
        ["nft", f"table inet t {{ set marked {{ type inet_service; flags dynamic; }}; {chain}; }}"], check=True
    )


def pass_packets() -> None:
    subprocess.run(["nft", "delete table inet t"], check=True)


def url(host: int) -> str:
    """That of a host's gateway, in a cluster of several."""
    return f"http://127.0.0.{host}:{PORT}"


def leader_first(cluster: Cluster, log: str) -> list[int]:
    """The three hosts, of which the first leads that log."""
    text = f'is elected leader log="{log}"'
    _, leader = max((line, host) for host in (1, 2, 3) for line in cluster.log(host).splitlines() if text in line)
    return [leader, *sorted({1, 2, 3} - {leader})]


def links(dialer: Node, server: Node) -> str:
    """The ports from which one node is connected to another, as a set of nftables."""
    lines = subprocess.check_output(["ss", "-Htnp", "dst", f"{server['host']}:{server['port']}"], text=True)
    ports = [line.split()[3].split(":")[-1] for line in lines.splitlines() if f"pid={dialer['pid']}," in line]
    if not ports:
        raise HarnessError(f"{dialer['name']} has no link to {server['name']}")
    return f"{{ {','.join(ports)} }}"
