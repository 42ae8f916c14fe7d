"""A backup takes little of a log server's memory, also while no checkpoint has the rows.

Every process may take 300 MiB, and a source gets 300 MB of rows. A backup is taken as soon as a restored cluster is up,
or as soon as a transaction in parts has ended. On a disk that is full, one is taken once the restored cluster has its
checkpoints.
"""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import Cluster, eventually, wait_for
from harness.command import start
from harness.faults import limit, mount_disk
from harness.steps import run

FILES = {
    "s.dl": ".decl document(id: number, text: symbol)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\nkeys.document = ["id"]\n',
}
ROWS, WRITE, LIMIT_KIB = 300_000, 2_000, 300 * 1024

pytestmark = [pytest.mark.slow, pytest.mark.bug(1120), pytest.mark.timeout(400)]


def load(cluster, **header):
    for first in range(0, ROWS, WRITE):
        rows = [[first + n, os.urandom(500).hex()] for n in range(WRITE)]
        cluster.append("s", insert={"document": rows}, **header)


def assert_backs_up(cluster, backup):
    assert "a node has ended" not in cluster.log(), "the limit is too low for the load or the restore itself"
    command = start(cluster, "backup", backup)
    wait_for(lambda: command.has_ended() or "a node has ended" in cluster.log(), 200)
    assert "a node has ended" not in cluster.log()
    assert command.process.poll() == 0, command.said()
    assert backup.stat().st_size > 500 * ROWS


def test_right_after_a_restore():
    with limit(Cluster(FILES), "-d", LIMIT_KIB) as cluster:
        load(cluster)
        run(cluster, "backup", cluster.folder / "first")
        cluster.restore(cluster.folder / "first")
        assert_backs_up(cluster, cluster.folder / "second")


def test_right_after_a_transaction_in_parts():
    with limit(Cluster(FILES), "-d", LIMIT_KIB) as cluster:
        load(cluster, continued=True)
        cluster.append("s", insert={"document": [[0, "last"]]})
        assert_backs_up(cluster, cluster.folder / "backup")


def test_on_a_full_disk_after_a_restore():
    with limit(Cluster(FILES), "-d", LIMIT_KIB) as cluster:
        load(cluster)
        run(cluster, "backup", cluster.folder / "first")
        cluster.stop()
        cluster.data(1).rename(cluster.folder / "old")
        mount_disk(cluster.data(1))
        restored = cluster.cli("restore", cluster.folder / "first", "--data", cluster.data(1))
        assert restored.returncode == 0, restored.stderr
        cluster.start()
        eventually(lambda: all(any(Path(it["dir"]).glob("source*.checkpoint")) for it in cluster.nodes("log")), 120)
        # Without a single byte the logs take no cut. This is too little for a copy of any rows.
        size = shutil.disk_usage(cluster.data(1)).used + (24 << 20)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"remount,size={size}", "disk", cluster.data(1)], check=True)
        assert_backs_up(cluster, cluster.folder / "second")
