"""Two diffs in a row are larger than `hold_above`."""

import pytest
from harness import Cluster, events
from harness.sinks import ALARMS, FILES, state, subscribe

S = "/v1/subscriptions/s"


def write_large(cluster, vm):
    cluster.write("s", insert={"e": [(vm, n) for n in range(100)]}, alone=True)


def next_of(stream, wanted):
    return next(event for kind, _, event in stream if kind == wanted)


@pytest.mark.known_issue(522, match="would let both diffs go")
def test_held_is_the_earliest_diff_that_a_reader_waits_for():
    with Cluster(FILES) as cluster:
        subscribe(cluster, {"alarms": ALARMS}, "--hold-above", 50)
        streams, cursors = [], []
        for vm in "ab":
            streams.append(events(cluster.open("operator", "GET", f"{S}/events")))
            next_of(streams[-1], "snapshot")
            write_large(cluster, vm)
            cursors.append(next_of(streams[-1], "waiting")["cursor"])
            # This follows the note of the hold in the registry's log.
            cluster.ok("operator", "PUT", f"/v1/queries/{vm}", ALARMS)
        assert state(cluster)["held"] == cursors[0], "a release of `held` would let both diffs go"
