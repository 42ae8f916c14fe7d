"""The folders and backups of every release open whole. For formats 3 and 4, see cli/tests/cluster/formats.rs."""

import json
import shutil
from contextlib import closing

import pytest
from harness import events, eventually
from harness.archives import Archive
from harness.stored import FIXTURES, Stored

NAMES = sorted(file.name.removesuffix(".tar.xz") for file in FIXTURES.glob("*.tar.xz"))


def assert_goes_on(cluster):
    """A producer continues, an insert replaces by its key, and a watch gets just that."""
    answer = cluster.ok("tenant:acme", "GET", "/v1/queries/owners/answer?at_least=cloud:5")
    assert cluster.write("cloud", producer="late", seq=2, insert={"owner": [["acme", "Ada"]]}) == 6
    with closing(cluster.open("tenant:acme", "GET", f"/v1/watch?queries=owners&after={answer['cursor']}")) as watch:
        diff = next(document for kind, _, document in events(watch) if kind == "diff")
    assert diff["changes"] == {"owners": {"insert": [["Ada"]], "delete": [["Noor"]]}}


@pytest.mark.parametrize("name", NAMES)
def test_folders_open_with_their_rows_queries_producers_and_cursors(name):
    with Stored(name) as cluster:
        cluster.assert_serves_the_same()
        assert cluster.ok("operator", "GET", "/v1/status")["format"] == 13
        cluster.crash()
        cluster.start()
        cluster.assert_serves_the_same()
        assert_goes_on(cluster)


@pytest.mark.parametrize("name", ["format6-local", "format9-moved", "format9-unchanged", "format11-moved"])
def test_a_replica_is_refilled_from_the_old_files_of_the_others(name):
    with Stored(name) as cluster:
        cluster.assert_serves_the_same()
        server = cluster.nodes("log")[0]
        cluster.stop()
        shutil.rmtree(server["dir"])
        cluster.start()
        eventually(lambda: list(cluster.folder.glob(f"data-*/nodes/{server['name']}/source-cloud.*.state")))
        cluster.assert_serves_the_same()
        assert_goes_on(cluster)


@pytest.mark.parametrize("name", [name for name in NAMES if name.endswith("local")])
def test_a_backup_is_restored_with_its_rows_queries_and_producers(name):
    cluster = Stored(name)
    shutil.rmtree(cluster.data())
    restored = cluster.cli("restore", cluster.folder / "last.backup", "--data", cluster.data())
    assert restored.returncode == 0, restored.stderr
    with cluster:
        cluster.assert_serves_the_same(has_history=False)
        assert json.loads((cluster.data() / "cluster.json").read_text())["format"] == 13
        assert_goes_on(cluster)


def test_an_archive_is_restored_with_its_rows_queries_and_producers():
    cluster = Stored("format12-local")
    shutil.rmtree(cluster.data())
    Archive(cluster).run("restore", "--data", cluster.data())
    with cluster:
        cluster.assert_serves_the_same(has_history=False)
        assert_goes_on(cluster)
