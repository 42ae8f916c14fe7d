"""A restore goes round a backup that cannot be read, and at such a record names the last good time.

An archive in a folder has several backups and every record. Reading the latest backup's file gives EIO. In the case
`record` it is the last record but one. In the control no file is bad.
"""

import pytest
from harness import Cluster, eventually
from harness.archives import BLOBS, Archive
from harness.faults import BAD_SECTOR, library


@pytest.mark.bug(1180)
@pytest.mark.parametrize("bad", ["backup", "record", None], ids=["trigger", "trigger-record", "control"])
def test_a_restore_goes_round_a_backup_with_a_bad_sector(bad):
    with Cluster(BLOBS) as cluster:
        archive = Archive(cluster)
        archiver = archive.start("--keep", "20s")
        eventually(lambda: archiver.said().count("a backup is archived") >= 2)
        archive.stop(archiver)
        archiver = archive.start()
        for text in "abc":
            cluster.write("s", insert={"blob": [[text]]})
            archive.catch_up()
        archive.stop(archiver)
        files = {"backup": max(archive.folder.glob("backups/*")), "record": archive.records()[-2], None: "/none"}
        archive.environment = {"LD_PRELOAD": library(cluster, BAD_SECTOR), "BAD": str(files[bad])}
        done = archive.try_restore()
        assert "last good time" in done.stderr if bad == "record" else done.returncode == 0, done.stderr
