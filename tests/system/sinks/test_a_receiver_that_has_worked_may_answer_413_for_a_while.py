"""A receiver that has worked gets `--retry-refusals` after a `413` too.

A sink and its standby have their defaults. During a deployment the receiver's proxy refuses one small diff with
`413` for two seconds, or in the control with `400`.
"""

import time

import pytest
from harness import Cluster, eventually, wait_for
from harness.sinks import ALARMS, FILES, Receiver, start_sink, state, subscribe


class Deployed(Receiver):
    status, until = None, None

    def take(self, request):
        if self.status and time.monotonic() < (until := self.until or time.monotonic() + 2):
            self.until = until
            request.rfile.read(int(request.headers["content-length"]))
            return request.send_error(self.status)
        super().take(request)


@pytest.mark.bug(1169)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_receiver_that_has_worked_may_answer_413_for_a_while(trigger):
    with Cluster(FILES) as cluster:
        subscribe(cluster, {"alarms": ALARMS})
        receiver = Deployed()
        sinks = [start_sink(cluster, receiver) for _ in range(2)]
        eventually(lambda: state(cluster)["acked"])
        time.sleep(2)
        receiver.status = 413 if trigger else 400
        cluster.write("s", insert={"e": [["vm-1", 22]]})
        wait_for(lambda: "vm-1" in str(receiver.events) or all(sink.has_ended() for sink in sinks))
        assert "vm-1" in str(receiver.events), [sink.said()[-120:] for sink in sinks]
