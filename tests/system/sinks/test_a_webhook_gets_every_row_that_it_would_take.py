"""A webhook's sink does not exit at an event whose every row the receiver would take.

The sink has `--max-body 1MiB`.
The receiver takes bodies of up to 100 kB, as Express does by default. One diff has a row of 80 kB, such as a JSON
document, and 30 kB of small rows. In the control the large row has 60 kB, and the small ones 50 kB.
"""

import pytest
from harness import Cluster, eventually, wait_for
from harness.sinks import ALARMS, FILES, Receiver, start_sink, subscribe

LIMIT = 100_000


class Limited(Receiver):
    def take(self, request):
        if (size := int(request.headers["content-length"])) <= LIMIT:
            return super().take(request)
        request.rfile.read(size)
        request.send_error(413)

    def count(self):
        return sum(len(change["insert"]) for event in self.events for change in event["changes"].values())


@pytest.mark.bug(1084)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_webhook_gets_every_row_that_it_would_take(trigger):
    large = 80 if trigger else 60
    rows = [["x" * 1000 * large, 0]] + [["y" * 990, port] for port in range(110 - large)]
    with Cluster(FILES) as cluster:
        subscribe(cluster, {"alarms": ALARMS})
        receiver = Limited()
        sinks = [start_sink(cluster, receiver, "--max-body", "1MiB") for _ in range(2)]
        eventually(lambda: receiver.events)

        cluster.write("s", insert={"e": rows})

        wait_for(lambda: receiver.count() == len(rows) or all(sink.has_ended() for sink in sinks))
        assert receiver.count() == len(rows), [sink.said()[-150:] for sink in sinks]
