"""A host whose disk is full still starts, and keeps no revision from coming into force."""

import os
import shutil

import pytest
from harness import Cluster, eventually, wait_for
from harness.faults import fill_disk, library, mount_disk
from harness.folders import do_without
from harness.steps import run

pytestmark = pytest.mark.timeout(300)

FILES = {"s.dl": ".decl item(n: number)", "network.toml": 'sources.s.schema = "s.dl"\n'}
NO_ROOM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
/* Once the mark is there, nothing can be written below FULL to a new program's file, or to one whose path has ALSO. */
static int is_full(int file) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (access(getenv("MARK"), F_OK) || readlink(link, path, sizeof path - 1) < 0) return 0;
    if (!strstr(path, getenv("FULL")) || !(strstr(path, "-v1/") || strstr(path, getenv("ALSO")))) return 0;
    errno = ENOSPC;
    return 1;
}
ssize_t write(int file, const void *bytes, size_t size) {
    ssize_t (*next)(int, const void *, size_t) = dlsym(RTLD_NEXT, "write");
    return is_full(file) ? -1 : next(file, bytes, size);
}
ssize_t pwrite64(int file, const void *bytes, size_t size, off64_t at) {
    ssize_t (*next)(int, const void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pwrite64");
    return is_full(file) ? -1 : next(file, bytes, size, at);
}
"""


@pytest.mark.bug(133)
@pytest.mark.parametrize("also", ["-v1/", "catalog"], ids=["room for the catalog", "no room"])
def test_a_revision_comes_into_force_though_its_programs_keep_ending_on_one_host(also):
    """They start, report, fail at their first write, and start again, so they are never silent."""
    rules = ".decl item, out(n: number) .input item .output out out(n) :- item(n)."
    network = FILES["network.toml"]
    for n in range(12):
        network += f'programs.p{n} = {{ rules = "p.dl", workers = 1, inputs.item = "s.item" }}\n'
        network += f'views.v{n} = {{ from = "p{n}.out", public = true }}\n'
    cluster = Cluster(FILES | {"network.toml": network, "p.dl": rules}, "--shards", 1, hosts=3)
    mark = cluster.folder / "full"
    os.environ.update(LD_PRELOAD=library(cluster, NO_ROOM), MARK=str(mark), FULL=str(cluster.data(2)), ALSO=also)
    with cluster:
        cluster.write("s", insert={"item": [[1]]})
        mark.touch()
        cluster.define({"p.dl": rules + " out(n + 1) :- item(n)."})
        run(cluster, "apply", cluster.folder / "network.toml", timeout=40)
        assert any("-v1" in line and "No space left" in line for line in cluster.log(2).splitlines())


def join(cluster, host):
    cluster.launch(host, join=True)
    eventually((cluster.data(host) / "nodes.json").exists)


def stop_and_fill(cluster, host):
    cluster.stop(host)
    fill_disk(cluster.data(host))


def assert_starts(cluster, host, join=True):
    cluster.launch(host, join=join)
    assert not wait_for(lambda: cluster.ups[host].poll() is not None, 6), cluster.log(host).splitlines()[-1]


@pytest.mark.bug(239)
def test_a_joined_host_that_was_given_a_log_server_starts():
    with Cluster(FILES, hosts=3) as cluster:
        cluster.write("s", insert={"item": [[1]]})
        mount_disk(cluster.data(4))
        join(cluster, 4)
        run(cluster, "drain", "127.0.0.3")
        cluster.write("s", insert={"item": [[2]]})
        stop_and_fill(cluster, 4)
        assert_starts(cluster, 4)


@pytest.mark.bug(239)
def test_a_restored_host_starts():
    with Cluster(FILES, hosts=3) as cluster:
        cluster.write("s", insert={"item": [[1]]})
        run(cluster, "backup", cluster.folder / "saved")
        cluster.stop()
        for host in 1, 2, 3:
            shutil.rmtree(cluster.data(host))
        mount_disk(cluster.data(3))
        for host in 1, 2, 3:
            run(cluster, "restore", cluster.folder / "saved", "--data", cluster.data(host))
        cluster.start()
        cluster.write("s", insert={"item": [[2]]})
        stop_and_fill(cluster, 3)
        assert_starts(cluster, 3, join=False)


def change_the_retention(cluster):
    cluster.stop()
    cluster.flags = ["--retention", "1h"]
    for host in 1, 2, 3:
        cluster.launch(host)
    do_without(cluster, [4], [1, 2, 3])
    eventually(lambda: cluster.log(1).count("ready after") == 2)


def move_two_log_servers(cluster):
    for old, new in (2, 5), (3, 6):
        join(cluster, new)
        run(cluster, "drain", f"127.0.0.{old}")
        cluster.stop(old)


@pytest.mark.bug(239)
@pytest.mark.parametrize("change", [change_the_retention, move_two_log_servers])
def test_a_joined_host_starts_after_a_change_that_it_has_missed(change):
    with Cluster(FILES, hosts=3) as cluster:
        mount_disk(cluster.data(4))
        join(cluster, 4)
        stop_and_fill(cluster, 4)
        change(cluster)
        cluster.write("s", insert={"item": [[1]]})
        cluster.ok("operator", "GET", "/v1/status")
        assert_starts(cluster, 4)


@pytest.mark.bug(239)
def test_a_first_host_that_ran_with_join_at_the_first_change_starts():
    cluster = Cluster(FILES, hosts=3)
    mount_disk(cluster.data(3))
    with cluster:
        cluster.write("s", insert={"item": [[1]]})
        cluster.stop(3)
        cluster.launch(3, join=True)
        eventually(lambda: '"retention"' in (cluster.data(3) / "cluster.json").read_text())
        join(cluster, 4)
        eventually(lambda: "has a new catalog" in cluster.log(3))
        stop_and_fill(cluster, 3)
        assert_starts(cluster, 3)
