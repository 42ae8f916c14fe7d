"""An archiver of the earlier release exits, and says why, once this release has restored its archive."""

import os

import pytest
from harness import BINARY, Cluster, wait_for
from harness.archives import Archive
from harness.sinks import FILES


@pytest.mark.parametrize(
    "trigger", [pytest.param(True, marks=pytest.mark.known_issue(1484, match="is of format")), False]
)
def test_an_archiver_of_0_8_0_exits_after_a_restore(trigger):
    with Cluster(FILES, binary=os.environ["EARLIER_BINARY"]) as cluster:
        archiver = (archive := Archive(cluster)).start()
        archive.catch_up()
        cluster.binary = BINARY if trigger else cluster.binary
        archive.run("restore", "--data", cluster.folder / "new")
        assert wait_for(archiver.has_ended, 20) and "has been restored" in archiver.said(), archiver.said()[-300:]
