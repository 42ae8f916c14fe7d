"""A sink that cannot reach its receiver from the start leaves its lease to a standby."""

import time

import pytest
from harness import PORT, Cluster, eventually, wait_for
from harness.faults import filter_packets
from harness.sinks import ALARMS, FILES, Receiver, start_sink, state, stop, subscribe


@pytest.mark.bug(488)
@pytest.mark.slow
def test_a_sink_that_cannot_reach_its_receiver_gives_way_to_its_standby():
    with Cluster(FILES) as cluster:
        subscribe(cluster, {"alarms": ALARMS})
        receiver = Receiver("0.0.0.0")

        def sink(path):
            receiver.url = f"http://127.0.0.{path}:{PORT + 91}"
            return start_sink(cluster, receiver, "--lease", "3s")

        first = sink(8)
        eventually(lambda: receiver.events and state(cluster)["acked"])
        stop(first)
        filter_packets("ip daddr 127.0.0.8 drop")
        first = sink(8)
        eventually(lambda: "this sink is active" in first.said())
        sink(9)
        time.sleep(20)
        cluster.append("s", insert={"e": [["vm-1", 22]]})
        began = time.monotonic()
        wait_for(lambda: "vm-1" in str(receiver.events), 70)
        waited = time.monotonic() - began
        assert waited < 15, f"the alarm has waited {waited:.0f} s, though a standby could reach the receiver"
