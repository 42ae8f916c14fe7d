"""The status has one line for each archive, however many names that has, and whatever it shares with another."""

import shutil

import pytest
from harness import eventually, wait_for
from harness.archives import Archive
from harness.steps import status


def notes(cluster):
    return {it["url"]: it for it in status(cluster).get("archives", [])}


def assert_only_one_lags(cluster, archiver):
    assert wait_for(lambda: len(notes(cluster)) == 2 and all(it["lag_ms"] < 4000 for it in notes(cluster).values()))
    archiver.process.kill()
    assert wait_for(lambda: sorted(it["lag_ms"] > 7000 for it in notes(cluster).values()) == [False, True])


@pytest.mark.bug(1075)
def test_an_archive_that_began_as_a_copy_is_seen_to_lag(cluster):
    first, second = Archive(cluster), Archive(cluster, str(cluster.folder / "second"))
    first.stop(first.start())
    shutil.copytree(first.folder, second.url)
    first.start()
    archiver = second.start()
    first.catch_up()
    assert_only_one_lags(cluster, archiver)


@pytest.mark.bug(1145)
def test_two_stores_may_have_one_url(cluster, s3, other_s3):
    first, second = (Archive(cluster, it.url, it.environment) for it in (s3, other_s3))
    first.start()
    first.catch_up()
    assert_only_one_lags(cluster, second.start())


def test_a_folder_with_two_paths_is_one_archive(cluster):
    first, second = Archive(cluster), Archive(cluster, str(cluster.folder / "link"))
    archiver = first.start()
    first.catch_up()
    (cluster.folder / "link").symlink_to(first.folder)
    archiver.process.kill()
    second.start()
    eventually(lambda: second.url in notes(cluster))
    assert wait_for(lambda: list(notes(cluster)) == [second.url])
