"""A receiver that keeps no cursor, and drops a POST whose `webhook-id` it has had, ends with the right rows.

A query fails for its quota and comes back. The sink posts the merged diff and a diff that inserts `hole`, and is
killed before it has acknowledged them, which it does once a second. The next sink replays: its snapshot of the
merged diff's cut takes the receiver back to before `hole`. The receiver is then down for some seconds. With the
trigger the sink is stopped and another goes on, as a standby does whenever the receiver is down for a lease. In the
control the same sink goes on.
"""

import json
import signal
import time

import pytest
from harness import Cluster, eventually, wait_for
from harness.sinks import FILES, Receiver, start_sink, state, stop, subscribe

NETWORK = FILES | {"network.toml": FILES["network.toml"] + '\n[quotas.""]\nrows = 2000'}
PORTS = ".decl a(vm: symbol, port: number) .output a a(vm, n) :- e(vm, count), n = range(0, count)."


class Mirror(Receiver):
    def __init__(self):
        super().__init__()
        self.rows, self.ids, self.is_down, self.after = set(), [], False, lambda event: None

    def take(self, request):
        event, status = json.loads(request.rfile.read(int(request.headers["content-length"]))), 200
        if self.is_down:
            status = 503
        elif request.headers["webhook-id"] not in self.ids:
            self.ids.append(request.headers["webhook-id"])
            change = event["changes"].get("alarms", {"insert": [], "delete": []})
            kept = set() if event["event"] == "snapshot" else self.rows - {vm for vm, _ in change["delete"]}
            self.rows = kept | {vm for vm, _ in change["insert"]}
            self.after(event)
        request.send_response_only(status)
        request.send_header("content-length", "0")
        request.end_headers()


@pytest.mark.bug(1005)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_receiver_that_drops_repeated_ids_ends_right(trigger):
    def status():
        return cluster.call("operator", "GET", "/v1/queries/alarms/answer")[0]

    with Cluster(NETWORK) as cluster:
        subscribe(cluster, {"alarms": PORTS})
        mirror = Mirror()
        first = start_sink(cluster, mirror, "--lease", "20s")
        eventually(lambda: state(cluster)["acked"])
        cluster.write("s", insert={"e": [["runaway", 5000]]})
        eventually(lambda: status() == 409)

        # The receiver is slow with the merged diff, so that the next follows at once.
        def kill_at_hole(event):
            if event.get("merged"):
                cluster.write("s", insert={"e": [["hole", 1]]})
                time.sleep(0.2)
            elif "hole" in mirror.rows:
                first.signal(signal.SIGKILL)

        mirror.after = kill_at_hole
        cluster.write("s", delete={"e": [["runaway", 5000]]})
        eventually(first.has_ended)

        mirror.after = lambda event: setattr(mirror, "is_down", event["event"] == "snapshot")
        acked = state(cluster)["acked"]
        second = start_sink(cluster, mirror, "--lease", "4s")
        eventually(lambda: mirror.is_down and state(cluster)["acked"] != acked)
        if trigger:
            stop(second)
            start_sink(cluster, mirror)
        mirror.after, mirror.is_down = lambda event: None, False

        cluster.write("s", insert={"e": [["last", 1]]})
        assert wait_for(lambda: "last" in mirror.rows)
        assert mirror.rows == {"hole", "last"}, f"the receiver has {mirror.rows}, after the ids {mirror.ids}"
