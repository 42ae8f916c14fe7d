"""An archiver goes on past an old record that cannot be read.

Over 8 MiB have been archived since the latest backup, as in any busy cluster. One of those records, not the last,
gets a bad sector (EIO). The archiver restarts, or the standby takes over. In the control no file is bad.
"""

import pytest
from harness import Cluster, wait_for
from harness.archives import BLOBS, Archive, start_with_parts
from harness.faults import BAD_SECTOR, library
from harness.steps import status


@pytest.mark.bug(1181)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_an_archiver_goes_on_past_an_old_record_with_a_bad_sector(trigger):
    with Cluster(BLOBS) as cluster:
        archive = Archive(cluster)
        archiver = start_with_parts(archive, "record")
        archive.catch_up()
        archive.catch_up()
        archive.stop(archiver)
        large = archive.records()[int(min(archive.folder.glob("parts/*")).name.split("-")[0])]
        assert large != archive.records()[-1]
        archive.environment = {"LD_PRELOAD": library(cluster, BAD_SECTOR), "BAD": str(large) if trigger else "/none"}
        archiver = archive.start()
        cluster.write("s", insert={"blob": [["later"]]})
        cut = status(cluster)["cut"]
        assert wait_for(lambda: archive.note()["cut"] > cut + 1, 30), archiver.said()
