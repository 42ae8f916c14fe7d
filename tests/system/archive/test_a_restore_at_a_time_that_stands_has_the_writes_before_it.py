"""While the clocks are behind the cuts' time, `restore --at` that time has all writes before it, or is refused.

The clocks are ahead for a moment and corrected, so the cuts' time all but stands. The archiver is paused. Ten
writes are confirmed, and the operator restores the time that `status` shows after them. In the control no clock is
set.
"""

import json
import os
import signal

import pytest
from harness import BINARY, Cluster, eventually
from harness.archives import BLOBS, Archive
from harness.clocks import FastClock
from harness.recovery import await_more_cuts
from harness.steps import status


@pytest.mark.bug(1187)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_restore_at_a_time_that_stands_has_the_writes_before_it(trigger, monkeypatch):
    clock = FastClock(cluster := Cluster(BLOBS), monkeypatch)
    with cluster:
        archive = Archive(cluster)
        archiver = archive.start()
        archive.catch_up()
        if trigger:
            clock.leap()
        await_more_cuts(cluster)
        cluster.write("s", insert={"blob": [["early"]]})
        cut = status(cluster)["cut"]
        eventually(lambda: archive.note()["cut"] >= cut)
        archiver.signal(signal.SIGSTOP)
        for n in range(10):
            cluster.write("s", insert={"blob": [[str(n)]]})
        await_more_cuts(cluster)
        new = Cluster(BLOBS, port=cluster.port + 100)
        done = archive.cli("restore", "--data", new.data(), "--at", status(cluster)["time"])
        if "has nothing after" not in done.stderr:
            with new:
                rows = new.ok("operator", "GET", "/v1/relations/s/blob")["rows"]
            assert len(rows) == 11, f"the restore has succeeded with {rows}: {done.stdout}"


OF_0_8 = pytest.param("EARLIER_BINARY", marks=pytest.mark.known_issue(1187, match="the restore has succeeded"))


@pytest.mark.parametrize("writer", [pytest.param("this version", marks=pytest.mark.bug(1187)), OF_0_8])
def test_an_archive_that_ends_just_as_the_clocks_are_set_back_has_not_reached_a_later_cuts_time(writer, monkeypatch):
    """It is read after that time has passed again."""
    binary = os.environ[writer] if writer == "EARLIER_BINARY" else BINARY
    clock = FastClock(cluster := Cluster(BLOBS, binary=binary), monkeypatch)
    with cluster:
        archive = Archive(cluster)
        archive.stop(archive.start())
        earlier = len(archive.records())
        clock.leap()
        await_more_cuts(cluster)
        archiver = archive.start()
        eventually(lambda: len(archive.records()) > earlier)
        archiver.process.kill()
        archiver.process.wait()
        for record in archive.records()[earlier + 1 :]:
            record.unlink()
        cluster.write("s", insert={"blob": [["unarchived"]]})
        await_more_cuts(cluster)

        cluster.binary = BINARY
        (later := cluster.folder / "later").write_bytes(bytes(8000))
        archive.environment = {"LD_PRELOAD": os.environ["LD_PRELOAD"], "AHEAD": str(later)}
        done = archive.try_restore("--at", status(cluster)["time"])
        assert "has nothing after" in done.stderr, f"the restore has succeeded: {done.stdout}"
        assert archive.try_restore("--at", json.loads(archive.try_restore().stdout)["time"]).returncode == 0
