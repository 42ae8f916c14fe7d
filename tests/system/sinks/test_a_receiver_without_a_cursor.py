"""A webhook that keeps no cursor ends with the right rows, whatever it has applied that was never acknowledged."""

import json
import signal

import pytest
from harness import Cluster, eventually, wait_for
from harness.sinks import ALARMS, FILES, Receiver, start_sink, state, stop, subscribe
from harness.steps import await_floor


class Mirror(Receiver):
    """Applies each POST whose id is new. It is down once it has applied `vm-1`, before it can say so."""

    def __init__(self):
        super().__init__()
        self.rows, self.ids, self.is_down = set(), set(), None

    def take(self, request):
        event = json.loads(request.rfile.read(int(request.headers["content-length"])))
        if not self.is_down and request.headers["webhook-id"] not in self.ids:
            self.ids.add(request.headers["webhook-id"])
            change = event["changes"].get("alarms", {"insert": [], "delete": []})
            kept = set() if event["event"] == "snapshot" else self.rows - {vm for vm, _ in change["delete"]}
            self.rows = kept | {vm for vm, _ in change["insert"]}
            if "vm-1" in self.rows and self.is_down is None:
                self.is_down = True
        request.send_response_only(503 if self.is_down else 200)
        request.send_header("content-length", "0")
        request.end_headers()


@pytest.fixture
def cluster():
    with Cluster(FILES, "--retention", "8s") as cluster:
        cluster.write("s", insert={"e": [["vm-0", 22]]})
        yield cluster


@pytest.fixture
def lasting():
    """Its retention outlasts the test, so no replay has a snapshot."""
    with Cluster(FILES) as cluster:
        yield cluster


def write_later(cluster):
    cluster.write("s", delete={"e": [["vm-1", 22]]}, insert={"e": [["vm-0", 22]]})
    await_floor(cluster)
    await_floor(cluster)
    cluster.write("s", insert={"e": [["vm-2", 22]]})


@pytest.mark.bug(552)
@pytest.mark.parametrize("case", ["outage", "standby", "hold_above"])
def test_it_loses_a_row_that_has_gone_and_gets_one_that_has_come_back(cluster, case):
    subscribe(cluster, {"alarms": ALARMS}, *["--hold-above", 5] * (case == "hold_above"))
    mirror = Mirror()
    sink = start_sink(cluster, mirror, "--lease", "4s")
    eventually(lambda: state(cluster)["acked"])
    cluster.write("s", insert={"e": [["vm-1", 22]]}, delete={"e": [["vm-0", 22]]})
    eventually(lambda: mirror.is_down)
    if case == "standby":
        sink.signal(signal.SIGKILL)
        sink = start_sink(cluster, mirror)
    write_later(cluster)

    mirror.is_down = False

    wait_for(lambda: "vm-2" in mirror.rows or sink.has_ended())
    assert mirror.rows == {"vm-0", "vm-2"}, sink.said()[-500:]


def test_one_that_keeps_a_cursor_still_gets_the_merged_diff(cluster):
    subscribe(cluster, {"alarms": ALARMS})
    receiver = Receiver()
    sink = start_sink(cluster, receiver)
    eventually(lambda: state(cluster)["acked"])
    stop(sink)
    cluster.write("s", insert={"e": [["vm-3", 22]]})
    write_later(cluster)

    sink = start_sink(cluster, receiver)

    assert wait_for(lambda: "vm-2" in str(receiver.events)), sink.said()
    assert receiver.events[1].get("merged") and {it["event"] for it in receiver.events[1:]} == {"diff"}


def test_a_diff_that_a_standby_repeats_has_the_same_id(lasting):
    cluster = lasting
    subscribe(cluster, {"alarms": ALARMS})
    mirror = Mirror()
    sink = start_sink(cluster, mirror, "--lease", "20s")
    eventually(lambda: state(cluster)["acked"])
    cluster.write("s", insert={"e": [["vm-1", 22]]})
    eventually(lambda: mirror.is_down)
    sink.signal(signal.SIGKILL)
    cluster.ok("operator", "DELETE", f"/v1/subscriptions/s/leases/{state(cluster)['lease']}")
    mirror.rows.remove("vm-1")
    mirror.is_down = False

    start_sink(cluster, mirror)
    cluster.write("s", insert={"e": [["vm-2", 22]]})

    assert wait_for(lambda: "vm-2" in mirror.rows) and "vm-1" not in mirror.rows
