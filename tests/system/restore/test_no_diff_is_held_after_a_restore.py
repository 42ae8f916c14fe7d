"""A diff that was held at a backup raises no alert after the restore, as it can be neither read nor released."""

import pytest
from harness import Cluster, eventually
from harness.sinks import ALARMS, FILES, Receiver, start_sink, state, stop, subscribe
from harness.steps import run


def metric(cluster):
    lines = cluster.open("operator", "GET", "/metrics").read().decode().splitlines()
    return [line.split()[-1] for line in lines if line.startswith("cutwater_subscription_held")]


@pytest.mark.bug(1432)
def test_no_diff_is_held_after_a_restore():
    with Cluster(FILES) as cluster:
        subscribe(cluster, {"alarms": ALARMS}, "--hold-above", 1)
        sink = start_sink(cluster, receiver := Receiver())
        eventually(lambda: receiver.events)
        cluster.write("s", insert={"e": [["vm-1", 22], ["vm-2", 22]]})
        eventually(lambda: state(cluster)["held"] and metric(cluster) == ["1"])
        stop(sink)
        run(cluster, "backup", cluster.folder / "backup")
        cluster.restore(cluster.folder / "backup")
        eventually(lambda: metric(cluster))
        assert metric(cluster) == ["0"]
