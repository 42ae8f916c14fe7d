"""A reader that resumes from `acked` goes on when its held diff is released, however late that is.

It is away for longer than the retention, while ten small changes come. Their merged diff is held, and released two
retentions later, or in the control at once.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import cutwater
import pytest
from harness import Cluster, eventually, wait_for
from harness.sinks import ALARMS, FILES, Receiver, start_sink, state, stop, subscribe
from harness.steps import await_floor


def stay_away(cluster):
    for n in range(10):
        cluster.write("s", insert={"e": [["vm", n]]})
    await_floor(cluster)


def release(cluster, is_late, is_over):
    """Releases the held diff, and at once any that takes its place."""
    eventually(lambda: state(cluster)["held"])
    if is_late:
        await_floor(cluster)
        await_floor(cluster)
    deadline = time.monotonic() + 20
    while not is_over() and time.monotonic() < deadline:
        if (now := state(cluster))["held"]:
            body = {"cursor": now["held"], "after": now["held_after"]}
            cluster.ok("operator", "POST", "/v1/subscriptions/s/release", body)
        time.sleep(0.2)


@pytest.mark.bug(1101)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_client_outlasts_the_late_release_of_a_merged_diff(trigger):
    with Cluster(FILES, "--retention", "5s") as cluster:
        subscribe(cluster, {"alarms": ALARMS}, "--hold-above", 5)
        client = cutwater.Client(cluster.urls(), cluster.token("operator"))
        events = client.subscribe("s")
        while not state(cluster)["acked"]:
            next(events)
        events.close()
        stay_away(cluster)

        coming = ThreadPoolExecutor().submit(lambda: next(it for it in client.subscribe("s") if it.kind != "progress"))
        release(cluster, trigger, coming.done)
        assert not coming.exception(5), f"the reader has waited all the time, and gets: {coming.exception()}"
        assert len(coming.result().changes["alarms"].insert) == 10


@pytest.mark.bug(1101)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_sink_outlasts_the_late_release_of_a_merged_diff(trigger):
    with Cluster(FILES, "--retention", "5s") as cluster:
        subscribe(cluster, {"alarms": ALARMS}, "--hold-above", 5)
        receiver = Receiver()
        sink = start_sink(cluster, receiver)
        eventually(lambda: receiver.events and state(cluster)["acked"])
        stop(sink)
        stay_away(cluster)

        sink = start_sink(cluster, receiver)
        release(cluster, trigger, lambda: sink.has_ended() or "vm" in str(receiver.events[1:]))
        wait_for(lambda: sink.has_ended() or "vm" in str(receiver.events[1:]), 5)
        assert not sink.has_ended() and "vm" in str(receiver.events[1:]), sink.said()[-300:]
