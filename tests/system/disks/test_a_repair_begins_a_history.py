"""A repair of a source's rows makes no diff. So one that changes rows ends every cursor, once, and any other ends none.

`make_fixtures.py` says what each fixture has been through.
"""

import shutil
import signal
from contextlib import closing
from pathlib import Path

import pytest
from harness import eventually, wait_for
from harness.command import start
from harness.steps import status
from harness.stored import Stored

pytestmark = pytest.mark.bug(292)

FIXTURES = Path(__file__).parent / "fixtures"
# What each `history` of these fixtures has begun with.
EPOCHS = {"dying": "1b292118", "ignoring": "8416a3a7", "differing": "d0391789", "striking": "4b656dec"}
DNS, FTP, WEB = ([name, "allow"] for name in ("dns", "ftp", "web"))


def answer(cluster):
    return cluster.ok("tenant:t", "GET", "/v1/queries/q/answer")


def epoch(answer):
    return answer["history"].split(",")[0]


def resume(cluster, cursor):
    with closing(cluster.open("tenant:t", "GET", f"/v1/watch?queries=q&after={cursor}")) as watch:
        return watch.status


def settle(cluster):
    def is_settled():
        is_refilling = any(cluster.data().glob("nodes/log-*/refilling.*"))
        return not is_refilling and all(node["health"] == "healthy" for node in status(cluster)["nodes"])

    eventually(is_settled, 120)


def list_a_repair(cluster):
    source = next(cluster.data().glob("nodes/log-0/source-*.entries")).name.split(".")[0]
    (cluster.data() / f"nodes/log-0/suspect-rows.{source}.jsonl").touch()


def assert_keeps_cursors(cluster):
    """Through a delete of the rows that were hidden, a restart of all, and a refill."""
    settle(cluster)
    before = answer(cluster)
    cluster.write("s", delete={"rule": before["rows"]})
    cluster.crash()
    shutil.rmtree(cluster.data() / "nodes/log-1")
    cluster.start()
    settle(cluster)
    assert resume(cluster, before["cursor"]) == 200
    assert (epoch(answer(cluster)), answer(cluster)["rows"]) == (epoch(before), [])


def test_a_subscriber_that_holds_a_row_whose_delete_is_applied_again_must_take_a_snapshot():
    with Stored("recent", FIXTURES) as cluster:
        assert resume(cluster, (cluster.folder / "cursor").read_text()) == 410
        assert resume(cluster, "acked") == 410
        assert sorted(answer(cluster)["rows"]) == [DNS, FTP, WEB]
        assert "So a new history begins" in cluster.log()
        assert_keeps_cursors(cluster)


@pytest.mark.parametrize(("name", "lost"), [("ignoring", None), ("striking", None), ("striking", "log-0")])
def test_no_repaired_row_is_served_in_the_old_history(name, lost):
    cluster = Stored(name, FIXTURES)
    if lost:
        shutil.rmtree(cluster.data() / "nodes" / lost)
    with cluster:
        assert epoch(answer(cluster)) != EPOCHS[name]
        assert_keeps_cursors(cluster)


def test_the_history_ends_though_only_two_replicas_were_wrong():
    with Stored("differing", FIXTURES) as cluster:
        assert wait_for(lambda: epoch(answer(cluster)) != EPOCHS["differing"])
        eventually(lambda: cluster.log().count("differ from the other replicas' have been set aside") >= 2, 120)
        assert_keeps_cursors(cluster)


def test_a_repair_that_changes_no_row_that_was_served_ends_no_cursor():
    """No cut has had the delete that ended the servers, so it comes as a diff."""
    with Stored("dying", FIXTURES) as cluster:
        assert_keeps_cursors(cluster)
        assert epoch(answer(cluster)) == EPOCHS["dying"]


def test_a_repair_that_version_0_7_0_has_listed_ends_the_history_once():
    """Once that version has compacted the repaired rows, only the list is left."""
    cluster = Stored("format10-local")
    request = next(request for request, _ in cluster.served if "diffs" in request and "after=" in request["target"])
    list_a_repair(cluster)

    def is_refused():
        with closing(cluster.open(request["who"], "GET", request["target"])) as watch:
            return watch.status == 410

    with cluster:
        assert wait_for(is_refused)
        settle(cluster)
        cluster.assert_serves_the_same(has_history=False)
        cluster.crash()
        cluster.start()
        settle(cluster)
        assert cluster.log().count("So a new history begins") == 1


@pytest.mark.bug(640)
def test_a_revision_that_was_staged_before_a_repair_can_be_asked_at_its_cursors():
    def ask(**more):
        rules = ".decl q(x: number) .output q q(x) :- added(x)."
        return cluster.call("operator", "POST", "/v1/ask", {"rules": rules} | more)

    with Stored("format10-local") as cluster:
        for node in cluster.nodes("query"):
            cluster.signal(node["name"], signal.SIGSTOP)
        network = cluster.folder / "network.toml"
        added = "\n[sources.z]\nschema = 'z.dl'\n[views.added]\nfrom = 'z.e'\n"
        cluster.define({"network.toml": network.read_text() + added, "z.dl": ".decl e(x: number)"})
        applying = start(cluster, "apply", network, "--timeout", "10m")
        eventually(lambda: any(line.startswith("revision") for line in applying.said().splitlines()))
        cluster.crash()
        list_a_repair(cluster)
        cluster.start()
        eventually(lambda: "So a new history begins" in cluster.log())
        cursor = eventually(lambda: ask()[1].get("cursor"))
        code, answered = ask(cursor=cursor)
        assert (code, answered.get("rows")) == (200, []), answered


def test_a_restored_backup_is_repaired_before_anybody_has_a_cursor():
    cluster = Stored("ignoring", FIXTURES)
    shutil.rmtree(cluster.data())
    restored = cluster.cli("restore", cluster.folder / "last.backup", "--data", cluster.data())
    assert restored.returncode == 0, restored.stderr
    with cluster:
        assert_keeps_cursors(cluster)
        assert "So a new history begins" not in cluster.log()
