"""An archiver that starts while the clocks are ahead deletes nothing within `--keep`.

`--keep 80s`. All is stopped, and started with the clock two hours ahead. That is corrected after 24 s. In the
control the clock is right.
"""

import time

import pytest
from harness import Cluster, eventually
from harness.archives import BLOBS, Archive, seconds
from harness.clocks import FastClock


@pytest.mark.bug(1188)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_an_archiver_that_starts_under_a_wrong_clock_prunes_nothing_early(trigger, monkeypatch):
    clock = FastClock(cluster := Cluster(BLOBS), monkeypatch)
    with cluster:
        archive = Archive(cluster)
        archiver = archive.start("--keep", "80s")
        archive.catch_up()
        early = archive.catch_up()
        eventually(lambda: archiver.said().count("a backup is archived") >= 2)
        archive.stop(archiver)
        cluster.stop()
        clock.file.write_bytes(bytes(7200 * trigger))
        cluster.start()
        archive.start("--keep", "80s")
        time.sleep(24)
        clock.file.unlink()
        done = archive.try_restore("--at", early)
        assert time.time() - seconds(early) < 80 and done.returncode == 0, done.stderr
