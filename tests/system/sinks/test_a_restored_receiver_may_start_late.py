"""A restored receiver is brought up to date, though it fails the sink's first question."""

import pytest
from harness import Cluster, eventually, wait_for
from harness.sinks import ALARMS, FILES, Receiver, start_sink, state, stop, subscribe


class Starting(Receiver):
    failure, failures = None, 0

    def take(self, request):
        if not (failure := self.failure):
            return super().take(request)
        request.rfile.read(int(request.headers["content-length"]))
        request.send_response_only(failure)
        request.send_header("content-length", "0")
        request.end_headers()
        self.failures += 1


@pytest.mark.bug(488)
def test_a_restored_receiver_that_starts_after_its_sink_is_brought_up_to_date():
    with Cluster(FILES) as cluster:
        cluster.write("s", insert={"e": [["vm-1", 22]]})
        subscribe(cluster, {"alarms": ALARMS})
        receiver = Starting()
        sink = start_sink(cluster, receiver)
        eventually(lambda: receiver.events and state(cluster)["acked"])
        stop(sink)
        receiver.cursor, receiver.events, receiver.failure = None, [], 500

        sink = start_sink(cluster, receiver)
        eventually(lambda: receiver.failures)
        receiver.failure = None
        assert wait_for(lambda: receiver.events, 40), f"no snapshot: {sink.said()[-400:]}"
