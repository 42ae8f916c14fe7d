"""The manual's steps of a restore work, whatever runs meanwhile and whoever takes them."""

import json
import os
import shutil
import signal
import tempfile
from pathlib import Path

import pytest
from harness import Cluster, eventually, wait_for
from harness.archives import BLOBS, Archive
from harness.command import Command
from harness.faults import require_root
from harness.recovery import await_more_cuts, is_healthy
from harness.steps import run, status


@pytest.mark.bug(1018)
def test_a_restore_at_a_time_has_all_writes_before_it_or_changes_nothing(cluster):
    archive = Archive(cluster)
    archiver = archive.start()
    archive.catch_up()
    archiver.signal(signal.SIGSTOP)
    await_more_cuts(cluster)
    cluster.write("s", insert={"blob": [["late"]]})
    written = status(cluster)["time"]
    failed = archive.cli("restore", "--data", cluster.folder / "new", "--at", written)
    assert failed.returncode == 1 and "has nothing after" in failed.stderr
    archiver.signal(signal.SIGCONT)
    archive.catch_up()
    assert json.loads(archive.try_restore("--at", written).stdout)["time"] == written


@pytest.mark.bug(1018)
def test_a_restore_at_the_present_time_waits_for_the_archiver(cluster):
    archive = Archive(cluster)
    archive.start()
    archive.catch_up()
    for n in range(3):
        cluster.write("s", insert={"blob": [[str(n)]]})
        now = status(cluster)["time"]
        assert json.loads(archive.try_restore("--at", now).stdout)["time"] == now


@pytest.mark.bug(1019)
def test_an_archiver_that_was_left_running_goes_on_with_the_restored_cluster(cluster):
    """The archiver has read the archive, and is waiting for the cluster, when that is restored at the same address."""
    archive = Archive(cluster)
    archiver = archive.start()
    archive.catch_up()
    good = archive.catch_up()
    cluster.stop()
    eventually(lambda: "trying again" in archiver.said(), 90)
    shutil.rmtree(cluster.data())
    archive.run("restore", "--data", cluster.data(), "--at", good)
    cluster.start()
    assert eventually(archive.note)["state"] == "following"
    archive.catch_up()
    assert not archiver.has_ended()


@pytest.mark.bug(1072)
def test_an_archiver_goes_on_after_a_restore_by_root(cluster):
    require_root()
    user, home = 54321, Path(tempfile.mkdtemp())
    os.chown(home, user, user)
    archive, binary = Archive(cluster, str(home / "archive")), shutil.copy(cluster.binary, home)

    def start_archiver(cluster):
        words = "archive", "--to", archive.url, "--url", cluster.urls()[0], "--token", cluster.token("operator")
        as_user = shutil.which("setpriv"), f"--reuid={user}", f"--regid={user}", "--clear-groups"
        return Command(*as_user, binary, *words, environment={})

    archive.stop(start_archiver(cluster))
    with archive.restore()[0] as new:
        archiver = start_archiver(new)
        assert wait_for(lambda: archive.note(new), 30), archiver.said()


@pytest.mark.bug(1076)
def test_each_diff_has_a_cursor_at_which_it_can_be_explained():
    """The cuts of one batch share their milliseconds."""
    with Cluster(BLOBS | {"network.toml": BLOBS["network.toml"] + '\nviews.blob.from = "s.blob"'}) as cluster:
        archive = Archive(cluster)
        archive.start()
        cluster.ok("operator", "PUT", "/v1/queries/q", ".decl q(text: symbol) .output q q(text) :- blob(text).")
        archive.catch_up()
        before = archive.catch_up()
        writes = [json.dumps({change: {"blob": [["x"]]}}) for change in ("insert", "delete") * 2]
        run(cluster, "write", "s", "--alone", input="\n".join(writes))
        cluster.write("s")
        archive.catch_up()
        cursors = [json.loads(it)["cursor"] for it in archive.run("changes", "q", "--from", before).splitlines()]
        assert [archive.cli("why", "q", "x", "--at", it).returncode for it in cursors] == [0, 1, 0, 1]
        between = archive.run("changes", "q", "--from", cursors[0], "--to", cursors[2]).splitlines()
        assert [json.loads(it)["cursor"] for it in between] == cursors[1:3]


@pytest.mark.slow
@pytest.mark.bug(1017)
@pytest.mark.timeout(400)
def test_history_is_held_through_restarts_of_the_hosts():
    with Cluster(BLOBS, "--retention", "1s", "--shards", 1, hosts=3) as cluster:
        archive = Archive(cluster)
        archive.stop(archive.start())
        for restart in range(30):
            cluster.write("s", insert={"blob": [[str(restart)]]})
            cluster.stop(1 + restart % 3)
            cluster.launch(1 + restart % 3)
            await_more_cuts(cluster)
            eventually(lambda: is_healthy(cluster))
            assert status(cluster)["floor"] <= archive.note()["cut"]
