"""`--keep` frees a full disk, and leaves nothing of earlier times."""

import os

import pytest
from harness import eventually, wait_for
from harness.archives import Archive
from harness.faults import fill_disk, mount_disk
from harness.steps import status


@pytest.mark.bug(1073)
def test_an_archive_on_a_full_disk_is_pruned(cluster):
    archive = Archive(cluster)
    mount_disk(archive.folder)
    archiver = archive.start("--keep", "20s")
    archive.catch_up()
    cluster.write("s", insert={"blob": [[os.urandom(400_000).hex()]]})
    cluster.write("s", clear=["blob"])
    eventually(lambda: len(list(archive.folder.glob("backups/*"))) >= 3)
    archive.stop(archiver)
    fill_disk(archive.folder)
    cut = status(cluster)["cut"]
    archive.start("--keep", "1s")
    assert wait_for(lambda: archive.note()["cut"] > cut + 1)


@pytest.mark.bug(1074)
def test_pruning_leaves_no_file_of_a_killed_archiver(cluster):
    archive = Archive(cluster)
    archive.stop(archive.start())
    names = "parts/000000000000-00000000000000ab-0#1", "cuts/000/000/001#1", "backups/000000000000-000000000000-5#2"
    staged = [archive.folder / name for name in names]
    for file in staged:
        file.parent.mkdir(exist_ok=True)
        file.write_text("rows")
    archive.start("--keep", "2s")
    assert wait_for(lambda: not any(file.exists() for file in staged))
