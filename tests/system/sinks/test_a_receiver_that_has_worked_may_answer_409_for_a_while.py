"""A receiver that has worked gets `--retry-refusals` for any refusal but `410`.

A receiver takes the snapshot, and then for 3 s answers `409` with a problem document. That is what middleware for
the `Idempotency-Key` header, which the sink sends, answers while the first attempt is still being processed. In the
control it answers `422`.
"""

import json
import time

import pytest
from harness import Cluster, eventually, wait_for
from harness.sinks import ALARMS, FILES, Receiver, start_sink, state, subscribe


class Busy(Receiver):
    status, until = 0, 0.0

    def take(self, request):
        if time.monotonic() > self.until:
            return super().take(request)
        request.rfile.read(int(request.headers["content-length"]))
        body = json.dumps({"title": "A request is outstanding for this Idempotency-Key"}).encode()
        request.send_response_only(self.status)
        request.send_header("content-length", str(len(body)))
        request.end_headers()
        request.wfile.write(body)


@pytest.mark.bug(1085)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_receiver_that_has_worked_may_answer_409_for_a_while(trigger):
    with Cluster(FILES) as cluster:
        subscribe(cluster, {"alarms": ALARMS})
        receiver = Busy()
        sinks = [start_sink(cluster, receiver) for _ in range(2)]
        eventually(lambda: receiver.events and state(cluster)["acked"])

        receiver.status, receiver.until = 409 if trigger else 422, time.monotonic() + 3
        cluster.write("s", insert={"e": [["vm-1", 22]]})

        wait_for(lambda: "vm-1" in str(receiver.events) or all(sink.has_ended() for sink in sinks))
        ended = [sink.said()[-200:] for sink in sinks if sink.has_ended()]
        assert "vm-1" in str(receiver.events) and not ended, ended
