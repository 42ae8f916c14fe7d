"""A sink of a cluster that has been replaced leaves its target at the successor's history, and says why.

A region loses its power, and is restored or set up anew elsewhere. A new sink brings the target up to date. Then the
old cluster and its sink start again. Nobody has told that cluster anything.
"""

import os
import shutil
import sqlite3
import subprocess
from contextlib import contextmanager

import pytest
from harness import PORT, Cluster, Postgres, eventually, wait_for
from harness.archives import Archive
from harness.command import start_agent
from harness.recovery import recover
from harness.sinks import ALARMS, FILES, Receiver, error_of, order_snapshot, select, start_sink, stop, subscribe
from harness.steps import run
from harness.stored import Stored

REFUSAL = "has replaced this one"


@pytest.fixture(params=["postgres", "webhook"])
def target(request):
    return request.getfixturevalue("postgres") if request.param == "postgres" else Receiver()


def quarantined(target):
    if isinstance(target, Postgres):
        return {row[0] for row in select(target, "TABLE alarms") or []}
    rows = set()
    for event in list(target.events):
        change = event["changes"].get("alarms", {})
        rows = set() if event["event"] == "snapshot" else rows - {it[0] for it in change.get("delete", [])}
        rows |= {it[0] for it in change.get("insert", [])}
    return rows


def deliver(cluster, target, vm, expected):
    """Has a sink bring the target to a further write."""
    sink = start_sink(cluster, target, "--lease", "2s")
    cluster.write("s", insert={"e": [[vm, 22]]})
    assert wait_for(lambda: quarantined(target) == expected), sink.said()
    stop(sink)


def back_up(cluster, name="backup"):
    run(cluster, "backup", cluster.folder / name)
    return cluster.folder / name


def restored(old, backup, number=1):
    """A cluster on other ports, with a secret of its own."""
    new = Cluster(FILES, port=PORT + 100 * number)
    subprocess.run([old.binary, "restore", backup, "--data", new.data()], check=True, capture_output=True)
    return new


@contextmanager
def set_up_anew():
    with Cluster(FILES, port=PORT + 100) as new:
        subscribe(new, {"alarms": ALARMS})
        yield new


def repair(cluster):
    """Begins a new history, by the list of repaired rows that version 0.7.0 leaves."""
    cluster.crash()
    source = next(cluster.data().glob("nodes/log-0/source-*.entries")).name.split(".")[0]
    (cluster.data() / f"nodes/log-0/suspect-rows.{source}.jsonl").touch()
    cluster.start()
    eventually(lambda: "So a new history begins" in cluster.log())


def stored_cursor(target):
    return target.sql("SELECT cursor FROM cutwater_sinks")[0][0] if isinstance(target, Postgres) else target.cursor


def store_cursor(target, cursor):
    if not isinstance(target, Postgres):
        target.cursor = cursor
    elif cursor:
        target.sql(f"UPDATE cutwater_sinks SET cursor = '{cursor}', unchanged_since = '{cursor}'")
    else:
        target.sql("DELETE FROM cutwater_sinks")


def is_left_alone(cluster, target, *flags):
    before, sink = quarantined(target), start_sink(cluster, target, *flags)
    wait_for(lambda: sink.has_ended() or quarantined(target) != before)
    return quarantined(target) == before and REFUSAL in error_of(sink)


@pytest.mark.bug(1350)
@pytest.mark.parametrize("means", ["backup", "recover", "archive"])
def test_a_replaced_clusters_sink_takes_no_target_back(cluster, target, means):
    deliver(cluster, target, "vm-1", {"vm-1"})
    if means == "archive":
        archive = Archive(cluster)
        archive.stop(archive.start())
        new = archive.restore()[0]
    elif means == "recover":
        recover(cluster)
        new = restored(cluster, cluster.folder / "recovered")
    else:
        new = restored(cluster, back_up(cluster))
    cluster.crash()
    with new:
        deliver(new, target, "vm-2", {"vm-1", "vm-2"})
        cluster.start()
        assert is_left_alone(cluster, target)
        deliver(new, target, "vm-3", {"vm-1", "vm-2", "vm-3"})


@pytest.mark.bug(1350)
def test_it_is_so_after_two_restores_and_for_a_sink_that_has_never_run(cluster, target):
    with restored(cluster, back_up(cluster)) as second:
        third = restored(second, back_up(second), 2)
    with third:
        deliver(third, target, "vm-3", {"vm-3"})
    assert is_left_alone(cluster, target)


@pytest.mark.bug(1350)
def test_it_is_so_if_the_archive_is_restored_at_a_time_of_an_earlier_cluster(cluster, target):
    archive = Archive(cluster)
    archiver = archive.start()
    archive.catch_up()
    time_of_first = archive.catch_up()
    archive.stop(archiver)
    cluster.stop()
    with archive.restore()[0] as second:
        archive.start(cluster=second)
        archive.catch_up(second)
        deliver(second, target, "vm-2", {"vm-2"})
        with archive.restore("--at", time_of_first)[0] as third:
            deliver(third, target, "vm-3", {"vm-3"})
        assert is_left_alone(second, target)


@pytest.mark.bug(1350)
def test_neither_a_table_that_differs_nor_an_order_gets_round_that(cluster, postgres):
    with restored(cluster, back_up(cluster)) as new:
        deliver(new, postgres, "vm-2", {"vm-2"})
    order_snapshot(cluster)
    assert is_left_alone(cluster, postgres, "--table", "alarms=other")
    postgres.sql("DELETE FROM cutwater_sinks")
    deliver(cluster, postgres, "vm-1", {"vm-1"})


@pytest.mark.bug(1350)
def test_nor_does_half_a_snapshot(cluster):
    receiver = Receiver()
    with restored(cluster, back_up(cluster)) as new:
        deliver(new, receiver, "vm-2", {"vm-2"})
    receiver.cursor = f"!{receiver.cursor}!1"
    assert is_left_alone(cluster, receiver)
    receiver.cursor = None
    deliver(cluster, receiver, "vm-1", {"vm-1"})


def test_a_sink_follows_an_earlier_backup_and_a_cluster_that_is_set_up_anew(cluster, target):
    first = back_up(cluster, "first")
    cluster.restore(first)
    cluster.restore(back_up(cluster))
    deliver(cluster, target, "vm-1", {"vm-1"})
    cluster.restore(first)
    deliver(cluster, target, "vm-2", {"vm-2"})
    cluster.stop()
    shutil.rmtree(cluster.data())
    cluster.start()
    subscribe(cluster, {"alarms": ALARMS})
    deliver(cluster, target, "vm-3", {"vm-3"})


def test_a_sink_follows_a_subscription_that_is_made_anew(cluster, target):
    deliver(cluster, target, "vm-1", {"vm-1"})
    cluster.ok("operator", "DELETE", "/v1/subscriptions/s")
    subscribe(cluster, {"alarms": ALARMS})
    deliver(cluster, target, "vm-2", {"vm-1", "vm-2"})


@pytest.mark.bug(1433)
def test_nor_is_a_target_taken_from_a_cluster_that_was_set_up_anew(cluster, target):
    deliver(cluster, target, "vm-1", {"vm-1"})
    with set_up_anew() as new:
        deliver(new, target, "vm-2", {"vm-2"})
        assert is_left_alone(cluster, target)
        order_snapshot(cluster)
        assert is_left_alone(cluster, target)
        deliver(new, target, "vm-3", {"vm-2", "vm-3"})
        store_cursor(target, None)
        deliver(cluster, target, "vm-4", {"vm-1", "vm-4"})
        assert is_left_alone(new, target)


@pytest.mark.bug(1433)
def test_a_running_sink_gives_way_to_a_later_restore_of_the_same_file(cluster, target):
    backup = back_up(cluster)
    cluster.stop()
    with restored(cluster, backup) as first, restored(cluster, backup, 2) as second:
        deliver(first, target, "vm-1", {"vm-1"})
        running = start_sink(first, target)
        eventually(lambda: "is active" in running.said())
        deliver(second, target, "vm-2", {"vm-2"})
        first.write("s", insert={"e": [["vm-3", 22]]})
        assert REFUSAL in error_of(running) and quarantined(target) == {"vm-2"}


@pytest.mark.bug(1433)
def test_a_sink_follows_a_repair_and_gives_way_to_a_backup_from_before_it(target):
    with Stored("format10-local") as old:
        network = old.folder / "network.toml"
        added = "\n[sources.s]\nschema = 's.dl'\n[views.e]\nfrom = 's.e'\n"
        old.define({"network.toml": network.read_text() + added, "s.dl": FILES["s.dl"]})
        run(old, "apply", network)
        subscribe(old, {"alarms": ALARMS})
        deliver(old, target, "vm-1", {"vm-1"})
        backup = back_up(old)
        repair(old)
        deliver(old, target, "vm-2", {"vm-1", "vm-2"})
        with restored(old, backup) as new:
            deliver(new, target, "vm-3", {"vm-1", "vm-3"})
        assert is_left_alone(old, target)


def test_a_sink_follows_a_target_that_is_put_back_to_before_a_restore_or_a_new_secret(cluster, target):
    deliver(cluster, target, "vm-1", {"vm-1"})
    before_restore = stored_cursor(target)
    cluster.restore(back_up(cluster))
    deliver(cluster, target, "vm-2", {"vm-1", "vm-2"})
    before_secret = stored_cursor(target)
    cluster.stop()
    cluster.secret = os.urandom(32).hex().encode()
    (cluster.folder / "secret").write_bytes(cluster.secret)
    cluster.start()
    for last, cursor in (3, stored_cursor(target)), (4, before_secret), (5, before_restore):
        store_cursor(target, cursor)
        deliver(cluster, target, f"vm-{last}", {f"vm-{number + 1}" for number in range(last)})


@pytest.mark.known_issue(1433, match="is taken back")
def test_nor_is_it_taken_by_an_old_cluster_that_has_never_delivered(cluster):
    with set_up_anew() as new:
        deliver(new, receiver := Receiver(), "vm-2", {"vm-2"})
    assert is_left_alone(cluster, receiver), "the target is taken back"


@pytest.mark.bug(1350)
def test_the_quarantine_agent_is_not_sent_to_a_snapshot(cluster):
    def stored():
        with sqlite3.connect(new.folder / "agent.db") as db:
            return db.execute("SELECT vm FROM quarantined").fetchall()

    with restored(cluster, back_up(cluster)) as new:
        new.write("s", insert={"e": [["vm-2", 22]]})
        agent = start_agent(new, new.urls()[0])
        eventually(lambda: "quarantine vm-2" in agent.said())
        agent.process.kill()
        (cluster.folder / "agent.db").symlink_to(new.folder / "agent.db")
        agent = start_agent(cluster, cluster.urls()[0])
        wait_for(lambda: agent.has_ended() or not stored())
        assert stored() == [("vm-2",)] and REFUSAL in agent.said()
