"""An archive on a disk that is out of inodes is pruned.

As in test_an_archive_on_a_full_disk_is_pruned, but the file system lacks inodes and not blocks. The archiver is
started with a shorter `--keep`. In the control it has 20 to spare.
"""

import os
import subprocess

import pytest
from harness import Cluster, eventually, wait_for
from harness.archives import BLOBS, Archive
from harness.faults import mount_disk
from harness.steps import status


@pytest.mark.bug(1185)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_an_archive_without_a_free_inode_is_pruned(trigger):
    with Cluster(BLOBS) as cluster:
        archive = Archive(cluster)
        mount_disk(archive.folder)
        archiver = archive.start("--keep", "20s")
        eventually(lambda: len(list(archive.folder.glob("backups/*"))) >= 3)
        archive.stop(archiver)
        disk = os.statvfs(archive.folder)
        options = f"remount,nr_inodes={disk.f_files - disk.f_ffree + (0 if trigger else 20)}"
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "disk", archive.folder], check=True)
        cut = status(cluster)["cut"]
        archiver = archive.start("--keep", "1s")
        assert wait_for(lambda: archive.note()["cut"] > cut + 1, 30), archiver.said()
