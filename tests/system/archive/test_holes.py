"""The archive names no part that it has not seen stored, and one that lacks a part says so."""

import json
import os
import subprocess
import time

import pytest
from harness import BINARY, Cluster, eventually, wait_for
from harness.archives import BLOBS, Archive, load, seconds, start_with_parts
from harness.faults import require_root
from harness.steps import status

EARLIER = os.environ.get("EARLIER_BINARY", "")


def assert_restores_a_later_write(archive):
    archive.cluster.write("s", insert={"blob": [["the last write"]]})
    written = archive.catch_up()
    done = archive.try_restore()
    assert done.returncode == 0 and json.loads(done.stdout)["time"] >= written, done.stderr


@pytest.mark.slow
@pytest.mark.bug(1013)
@pytest.mark.parametrize("where", ["backup", "record"])
def test_a_part_that_meets_a_conflict_is_stored_again(where, cluster, s3):
    """The store answers the puts of one part with `409`, and stores nothing."""
    refused = []

    def refuse(method, path):
        if method == "PUT" and "/parts/" in path and refused[:1] in ([], [path]):
            refused.append(path)
            return 409, "ConditionalRequestConflict"
        return None

    s3.intercept = refuse
    archive = Archive(cluster, s3.url, s3.environment)
    start_with_parts(archive, where)
    eventually(lambda: refused)
    assert_restores_a_later_write(archive)


@pytest.mark.bug(1014)
def test_a_backup_is_whole_though_its_folder_was_unmounted(cluster):
    require_root()
    load(cluster, 30)
    archive, volume = Archive(cluster), cluster.folder / "volume"
    volume.mkdir()
    archive.folder.mkdir()
    subprocess.run(["mount", "--bind", volume, archive.folder], check=True)
    archiver = archive.start()
    assert wait_for(lambda: any(volume.glob("parts/*-0")), 60, 0.001)
    subprocess.run(["umount", "--lazy", archive.folder], check=True)
    eventually(lambda: "is empty" in archiver.said())
    subprocess.run(["mount", "--bind", volume, archive.folder], check=True)
    assert_restores_a_later_write(archive)


@pytest.mark.bug(1013)
@pytest.mark.parametrize("where", ["backup", "record"])
@pytest.mark.parametrize("first", ["this", "earlier"])
def test_an_archive_that_lacks_a_part_says_so_and_gets_another_backup(first, where):
    with Cluster(BLOBS, binary=BINARY if first == "this" else EARLIER or pytest.skip("no EARLIER_BINARY")) as cluster:
        archive = Archive(cluster)
        archive.stop(start_with_parts(archive, where))
        cluster.stop()
        (lost := min(archive.folder.glob("parts/*"))).unlink()
        cluster.binary = BINARY
        cluster.start()
        archiver = archive.start()
        assert wait_for(lambda: archive.note()["gaps"] == 1) and f"parts/{lost.name} is missing" in archiver.said()
        assert_restores_a_later_write(archive)
        archiver.process.kill()
        archive.start()
        archive.catch_up()
        assert archive.note()["gaps"] == 1


@pytest.mark.bug(1013)
@pytest.mark.skipif(not EARLIER, reason="EARLIER_BINARY is not set")
@pytest.mark.parametrize("where", ["backup", "record"])
def test_a_hole_from_before_the_latest_backup_is_counted_once_after_the_upgrade(where):
    with Cluster(BLOBS, binary=EARLIER) as cluster:
        archive = Archive(cluster)
        archive.stop(start_with_parts(archive, where))
        lost = min(archive.folder.glob("parts/*"))
        archiver = archive.start("--keep", "40s")
        eventually(lambda: "a backup is archived" in archiver.said())
        archive.stop(archiver)
        cluster.stop()
        lost.unlink()
        cluster.binary = BINARY
        cluster.start()
        archiver = archive.start()
        assert wait_for(lambda: archive.note()["gaps"] == 1) and f"parts/{lost.name} is missing" in archiver.said()
        archive.stop(archiver)
        archiver = archive.start()
        assert_restores_a_later_write(archive)
        archive.catch_up()
        assert archive.note()["gaps"] == 1 and "is missing" not in archiver.said()


@pytest.mark.skipif(not EARLIER, reason="EARLIER_BINARY is not set")
def test_an_archive_goes_on_through_the_upgrade_with_each_diff_once():
    """The earlier archiver runs on until the cluster has taken writes in the new format."""
    files = BLOBS | {"network.toml": BLOBS["network.toml"] + '\nviews.blob.from = "s.blob"'}
    with Cluster(files, "--retention", "1s", binary=EARLIER) as cluster:
        archive = Archive(cluster)
        archiver = archive.start()
        cluster.ok("operator", "PUT", "/v1/queries/q", ".decl q(text: symbol) .output q q(text) :- blob(text).")
        archive.catch_up()
        began = archive.catch_up()
        cluster.write("s", insert={"blob": [["a"]]})
        cluster.stop()
        cluster.binary = BINARY
        cluster.start()
        cluster.write("s", insert={"blob": [["b"]]})
        upgraded = time.time()
        eventually(lambda: seconds(status(cluster)["time"]) > upgraded + 5)
        archiver.process.kill()
        archive.start()
        cluster.write("s", insert={"blob": [["c"]]})
        archive.catch_up()
        diffs = map(json.loads, archive.run("changes", "q", "--from", began).splitlines())
        assert [diff["changes"]["q"]["insert"] for diff in diffs] == [[["a"]], [["b"]], [["c"]]]
        assert archive.note()["gaps"] == 0 and archive.try_restore().returncode == 0
