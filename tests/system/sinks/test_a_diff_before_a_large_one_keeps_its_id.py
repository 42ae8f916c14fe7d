"""A small diff that comes again has the id that it had, also if a diff in parts has followed it.

The receiver keeps no cursor, and drops ids that it has had. It takes a diff that inserts `vm-1`, and one that
deletes it. A third follows at once, and the sink is killed at its first POST. With the trigger that diff is over
`--max-body`. A standby takes over.
"""

import json
import signal
import threading

import pytest
from harness import Cluster, eventually
from harness.sinks import ALARMS, FILES, Receiver, start_sink, state, subscribe


class Deduping(Receiver):
    def __init__(self):
        super().__init__()
        self.ids, self.acts, self.before = [], [], lambda event: None

    def take(self, request):
        event = json.loads(request.rfile.read(int(request.headers["content-length"])))
        self.before(event)
        if request.headers["webhook-id"] not in self.ids:
            self.ids.append(request.headers["webhook-id"])
            change = event["changes"].get("alarms", {"insert": [], "delete": []})
            self.acts += [(verb, row[0]) for verb in ("delete", "insert") for row in change[verb]]
        request.send_response_only(200)
        request.send_header("content-length", "0")
        request.end_headers()


@pytest.mark.bug(1161)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_diff_before_a_large_one_keeps_its_id(trigger):
    flags = "--max-body", "8KiB", "--lease", "4s"
    with Cluster(FILES) as cluster:
        subscribe(cluster, {"alarms": ALARMS})
        receiver, written = Deduping(), threading.Event()
        first = start_sink(cluster, receiver, *flags)
        eventually(lambda: state(cluster)["acked"])

        # The receiver is slow with the first diff, so that the others follow at once.
        def kill_at_the_third(event):
            if "vm-1" in str(event["changes"]):
                written.wait(10)
            elif "other" in str(event["changes"]) and not first.has_ended():
                first.signal(signal.SIGKILL)

        receiver.before = kill_at_the_third
        cluster.write("s", insert={"e": [["vm-1", 22]]})
        cluster.write("s", delete={"e": [["vm-1", 22]]})
        cluster.write("s", insert={"e": [["other", port] for port in range(2000 if trigger else 2)]})
        written.set()
        eventually(first.has_ended)

        start_sink(cluster, receiver, *flags)
        cluster.write("s", insert={"e": [["last", 1]]})
        eventually(lambda: ("insert", "last") in receiver.acts)
        acts = [verb for verb, vm in receiver.acts if vm == "vm-1"]
        assert acts == ["insert", "delete"], (
            f"for vm-1 the receiver has acted on {acts}, by the ids {[it[:4] + '…' + it[-12:] for it in receiver.ids]}"
        )
