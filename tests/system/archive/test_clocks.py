"""The archive goes on as ever after the clocks were two hours ahead for a moment, though the cuts' time then stands."""

import time

import pytest
from harness import Cluster, eventually, wait_for
from harness.archives import BLOBS, Archive
from harness.clocks import FastClock
from harness.steps import status


@pytest.mark.bug(1015)
def test_the_lag_grows_and_another_archiver_takes_over(monkeypatch):
    clock = FastClock(cluster := Cluster(BLOBS), monkeypatch)
    with cluster:
        archive = Archive(cluster)
        archiver = archive.start()
        archive.catch_up()
        clock.leap()
        cluster.write("s", insert={"blob": [["before"]]})
        cut = status(cluster)["cut"]
        eventually(lambda: archive.note()["cut"] >= cut)
        archiver.process.kill()
        cluster.write("s", insert={"blob": [["after"]]})
        cut = status(cluster)["cut"]
        assert wait_for(lambda: 3000 < archive.note()["lag_ms"] < 600_000, 20)
        archive.start()
        assert wait_for(lambda: archive.note()["cut"] >= cut)
        with archive.restore()[0] as restored:
            assert sorted(restored.ok("operator", "GET", "/v1/relations/s/blob")["rows"]) == [["after"], ["before"]]


@pytest.mark.bug(1015)
def test_backups_fall_due(monkeypatch):
    clock = FastClock(cluster := Cluster(BLOBS), monkeypatch)
    with cluster:
        archive = Archive(cluster)
        archiver = archive.start("--keep", "4s")
        archive.catch_up()
        clock.leap()
        before = archiver.said().count("a backup is archived")
        assert wait_for(lambda: archiver.said().count("a backup is archived") > before + 3)


@pytest.mark.bug(1016)
def test_nothing_is_pruned_early(monkeypatch):
    clock = FastClock(cluster := Cluster(BLOBS), monkeypatch)
    with cluster:
        archive = Archive(cluster)
        archiver = archive.start("--keep", "48s")
        archive.catch_up()
        early = archive.catch_up()
        eventually(lambda: archiver.said().count("a backup is archived") >= 2)
        # Pruning is due every 12 s.
        clock.leap(16)
        assert archive.try_restore("--at", early).returncode == 0


@pytest.mark.bug(1016)
def test_history_is_held(monkeypatch):
    clock = FastClock(cluster := Cluster(BLOBS, "--retention", "1s"), monkeypatch)
    with cluster:
        archive = Archive(cluster)
        archive.stop(archive.start())
        cluster.write("s", insert={"blob": [["unarchived"]]})
        clock.leap()
        time.sleep(6)
        assert status(cluster)["floor"] <= archive.note()["cut"]
