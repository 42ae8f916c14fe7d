"""An archive keeps its line in `status` and its hold, though a copy's archiver starts before its own.

The archiver is stopped, and its folder is copied to seed a second archive. The second's archiver starts. The first's
follows 15 s later, which is beyond the retention here. In the control the second archive begins empty.
"""

import shutil
import time

import pytest
from harness import Cluster, eventually, wait_for
from harness.archives import BLOBS, Archive
from harness.steps import status


@pytest.mark.bug(1184)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_copy_that_starts_first_leaves_the_original_its_hold(trigger):
    with Cluster(BLOBS, "--retention", "1s") as cluster:
        first, second = Archive(cluster), Archive(cluster, str(cluster.folder / "second"))
        first.stop(first.start())
        time.sleep(2)
        if trigger:
            shutil.copytree(first.folder, second.url)
        second.start()
        cluster.write("s", insert={"blob": [["a"]]})
        time.sleep(15)
        listed = [it["url"] for it in status(cluster)["archives"]]
        cut, archiver = status(cluster)["cut"], first.start()
        eventually(lambda: any(it["url"] == first.url and it["cut"] >= cut for it in status(cluster)["archives"]))
        time.sleep(1)
        assert first.url in listed and "gap" not in archiver.said(), f"{listed}: {archiver.said()}"


@pytest.mark.known_issue(1184, match="passes for the original")
def test_it_does_so_though_it_cannot_read_the_original(cluster):
    """The original is out of its reach, as on another machine."""
    first, second = Archive(cluster), Archive(cluster, str(cluster.folder / "second"))
    first.stop(first.start())
    shutil.copytree(first.folder, second.url)
    first.folder.rename(cluster.folder / "elsewhere")
    second.start()

    def listed():
        return [it["url"] for it in status(cluster)["archives"]]

    eventually(lambda: second.url in listed())
    assert not wait_for(lambda: first.url not in listed(), 10), "the copy passes for the original"
