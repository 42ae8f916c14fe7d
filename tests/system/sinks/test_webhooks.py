"""A webhook's sink goes on from where the receiver is now."""

import json
import os
import runpy
import signal
import sqlite3
import time

import pytest
from harness import ROOT, Cluster, eventually, wait_for
from harness.sinks import ALARMS, FILES, LOW, Receiver, error_of, order_snapshot, start_sink, state, stop, subscribe
from harness.steps import await_floor, run


@pytest.mark.bug(319)
def test_a_sink_that_takes_over_has_forgotten_an_earlier_conflict():
    with Cluster(FILES, "--retention", "10s") as cluster:
        subscribe(cluster, {"alarms": ALARMS}, "--hold-above", 100)
        receiver = Receiver()
        # As if a sink had died before it acknowledged its snapshot.
        receiver.cursor = json.loads(run(cluster, "subscription", "read", "s", "--count", 1))["cursor"]
        cluster.write("s", alone=True, delete={"e": [["none", 0]]})
        first = start_sink(cluster, receiver, "--lease", "4s")
        eventually(lambda: receiver.conflicts and state(cluster)["acked"])
        first.signal(signal.SIGSTOP)
        second = start_sink(cluster, receiver)
        cluster.write("s", insert={"e": [["a", 1]]})
        eventually(lambda: receiver.events)
        first.signal(signal.SIGCONT)
        eventually(lambda: "standing by" in first.said())
        await_floor(cluster)
        await_floor(cluster)

        stop(second)
        cluster.write("s", insert={"e": [["b", 2]]})

        wait_for(lambda: len(receiver.events) == 2 or first.has_ended())
        assert [it["changes"]["alarms"]["insert"] for it in receiver.events] == [[["a", 1]], [["b", 2]]], first.said()


@pytest.mark.bug(366)
@pytest.mark.parametrize("kind", ["diff", "snapshot"])
def test_the_examples_receiver_releases_the_ports_of_a_removed_query(cluster, kind):
    receiver = Receiver()
    sink = start_sink(cluster, receiver)
    eventually(lambda: receiver.events)
    cluster.write("s", insert={"e": [["a", 1]]})
    eventually(lambda: len(receiver.events) == 2)
    stop(sink)
    subscribe(cluster, {"low": LOW})
    if kind == "snapshot":
        order_snapshot(cluster)
    start_sink(cluster, receiver)
    eventually(lambda: len(receiver.events) == 3)

    firewall, db = runpy.run_path(ROOT / "examples/quarantine/firewall.py"), sqlite3.connect(":memory:")
    db.executescript(firewall["SCHEMA"])
    assert all(firewall["apply"](db, event) for event in receiver.events)
    assert db.execute("SELECT action FROM actions ORDER BY id").fetchall() == [("quarantine",), ("release",)]


class FlakyReceiver(Receiver):
    """Every other POST gets `502`."""

    count = 0

    def take(self, request):
        self.count += 1
        if self.count % 2:
            super().take(request)
        else:
            request.rfile.read(int(request.headers["content-length"]))
            request.send_error(502)


@pytest.mark.bug(319)
def test_a_receiver_that_is_behind_catches_up_though_every_other_post_fails(cluster):
    receiver = FlakyReceiver()
    sink = start_sink(cluster, receiver)
    eventually(lambda: receiver.events)
    cluster.write("s", insert={"e": [["a", 1]]})
    eventually(lambda: len(receiver.events) == 2 and state(cluster)["unchanged_since"] == receiver.cursor)
    receiver.events.pop()
    receiver.cursor = receiver.events[-1]["cursor"]
    cluster.write("s", insert={"e": [["b", 2]]})
    assert wait_for(lambda: len(receiver.events) == 3, 60), sink.said()


class Interrupter(Receiver):
    """Calls `before` when a POST has come, and takes it half a second later."""

    before = None

    def take(self, request):
        if before := self.before:
            self.before = None
            before()
            time.sleep(0.5)
        super().take(request)


@pytest.mark.bug(422)
def test_a_sink_that_is_stopped_within_an_event_goes_on_after_the_retention():
    with Cluster(FILES, "--retention", "10s") as cluster:
        subscribe(cluster, {"alarms": ALARMS}, "--hold-above", 100)
        receiver = Interrupter()
        sink = start_sink(cluster, receiver, "--lease", "40s")
        eventually(lambda: state(cluster)["acked"])
        receiver.before = lambda pid=sink.process.pid: os.kill(pid, signal.SIGTERM)
        cluster.write("s", insert={"e": [["a", 1]]})
        eventually(lambda: sink.has_ended() and len(receiver.events) == 2)
        cluster.write("s", insert={"e": [["b", 2]]})
        await_floor(cluster)
        await_floor(cluster)

        sink = start_sink(cluster, receiver)
        wait_for(lambda: len(receiver.events) == 3 or sink.has_ended())
        assert [it["event"] for it in receiver.events] == ["snapshot", "diff", "diff"], sink.said()


class Forgetful(Receiver):
    """Keeps no cursor, and does not answer its first POST."""

    def take(self, request):
        self.events.append(json.loads(request.rfile.read(int(request.headers["content-length"]))))
        if len(self.events) > 1:
            request.send_response_only(204)
            request.end_headers()


def test_asking_a_receiver_that_keeps_no_cursor_passes_no_held_diff(cluster):
    subscribe(cluster, {"alarms": ALARMS}, "--hold-above", 5)
    receiver = Forgetful()
    sink = start_sink(cluster, receiver, "--lease", "4s")
    eventually(lambda: receiver.events)
    cluster.write("s", insert={"e": [["vm", n] for n in range(10)]})
    eventually(lambda: state(cluster)["held"])
    sink.signal(signal.SIGKILL)

    assert "subscription resnapshot s" in error_of(start_sink(cluster, receiver))
    assert all(it["event"] == "diff" and not it["changes"] for it in receiver.events[1:])
