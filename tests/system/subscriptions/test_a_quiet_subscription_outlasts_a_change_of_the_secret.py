"""The readers of a subscription that has had no diff lately go on when the secret is changed by the runbook."""

import http.server
import json
import os
import signal
import threading
import time
from contextlib import suppress

import pytest
from cutwater import Client
from harness import events, eventually, wait_for
from harness.command import start
from harness.operated import Operated


class Receiver(http.server.BaseHTTPRequestHandler):
    """Acts exactly once, as docs/sinks.md says."""

    def do_POST(self):
        event, taken = json.loads(self.rfile.read(int(self.headers["Content-Length"]))), self.server.taken
        stored = taken[-1]["cursor"] if taken else None
        follows = event["previous"] == stored
        taken.extend([event] * follows)
        body = json.dumps({"cursor": stored}).encode()
        self.send_response(200 if follows else 409)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


@pytest.mark.timeout(240)
@pytest.mark.bug(324)
@pytest.mark.slow
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_quiet_subscription_outlasts_a_change_of_the_secret(trigger):
    server = http.server.HTTPServer(("127.0.0.1", 0), Receiver)
    server.taken = []
    threading.Thread(target=server.serve_forever, daemon=True).start()
    with Operated("--retention", "5s") as cluster:
        old, new = cluster.secret, os.urandom(32).hex().encode()

        def start_sink():
            words = "sink", "http", "hook", "--to", f"http://127.0.0.1:{server.server_port}/"
            return start(cluster, *words, CUTWATER_TOKEN=cluster.token("tenant:t#hook"))

        def restart(sink):
            sink.signal(signal.SIGTERM)
            sink.process.wait()
            return start_sink()

        def read():
            with suppress(Exception):
                for _ in Client(cluster.urls(), lambda: cluster.token("tenant:t"), timeout=60).subscribe(
                    "own", lease=5
                ):
                    pass

        def has_diff_of(key):
            return any(it["event"] == "diff" and [2 * key] in it["changes"]["q"]["insert"] for it in server.taken)

        def make_round(secret, accepted):
            (cluster.folder / "secret").write_bytes(secret)
            (cluster.folder / "accepted").write_bytes(accepted)
            for host in 1, 2, 3:
                cluster.await_probe(host, "/stoppable")
                cluster.stop(host)
                cluster.launch(host, "--accept-secret-file", cluster.folder / "accepted")
                cluster.await_probe(host, "/readyz")

        def show(name):
            return cluster.ok("tenant:t", "GET", f"/v1/subscriptions/{name}")

        for name in "hook", "own":
            cluster.ok("tenant:t", "PUT", f"/v1/subscriptions/{name}", {"queries": ["q"], "hold_above": 500})
        threading.Thread(target=read, daemon=True).start()
        sink = start_sink()
        eventually(lambda: server.taken and show("own")["acked"])
        cluster.write("s", insert={"item": [[1]]})
        eventually(lambda: has_diff_of(1))

        make_round(old, new)
        cluster.secret = new
        sink = restart(sink)
        make_round(new, old)
        if not trigger:
            cluster.write("s", insert={"item": [[2]]})
            eventually(lambda: has_diff_of(2))
        time.sleep(12)
        make_round(new, b"")
        time.sleep(12)

        keeps_up = wait_for(lambda: all(show(name)["lag_ms"] < 8000 for name in ("hook", "own")), 10)
        has_lease = not wait_for(lambda: show("own")["lease"] is None, 10)
        sink = restart(sink)
        cluster.write("s", insert={"item": [[3]]})
        wait_for(lambda: has_diff_of(3) or sink.has_ended(), 40)
        got = {"acknowledged": bool(keeps_up), "leased": bool(has_lease), "delivered": has_diff_of(3)}
        assert all(got.values()), f"readers that were connected throughout do not go on: {got}\n{sink.said()}"


@pytest.mark.bug(324)
def test_only_the_acknowledged_unchanged_since_outlasts_its_secret():
    tenant, path = "tenant:t", "/v1/subscriptions/s"
    with Operated() as cluster:

        def cursor_after_a_write():
            return cluster.ok(
                tenant, "GET", f"/v1/queries/q/answer?at_least=s:{cluster.write('s', insert={'item': [[1]]})}"
            )["cursor"]

        def acknowledge(since):
            return cluster.call(
                tenant, "POST", f"{path}/acks", {"cursor": cursor_after_a_write(), "unchanged_since": since}
            )[0]

        cluster.ok(tenant, "PUT", path, {"queries": ["q"]})
        since, other = cursor_after_a_write(), cursor_after_a_write()
        assert acknowledge(since) == 204
        for host in 1, 2, 3:
            cluster.stop(host)
        cluster.secret = os.urandom(32).hex().encode()
        (cluster.folder / "secret").write_bytes(cluster.secret)
        for host in 1, 2, 3:
            cluster.launch(host)
        cluster.wait_until_ready()

        forged = since.split("-")[0] + "-" + 16 * "0"
        assert [acknowledge(it) for it in (other, forged, since)] == [410, 410, 204]
        assert cluster.ok(tenant, "GET", path)["unchanged_since"] == since


@pytest.mark.bug(324)
def test_the_cursors_of_a_reader_that_waits_outlast_their_secret():
    tenant, path = "tenant:t", "/v1/subscriptions/s"
    with Operated() as cluster:

        def cursor_after(key):
            position = cluster.write("s", insert={"item": [[key]]})
            return cluster.ok(tenant, "GET", f"/v1/queries/q/answer?at_least=s:{position}")["cursor"]

        def resume(parameters):
            with cluster.open(tenant, "GET", f"{path}/events?after={parameters}") as response:
                if response.status != 200:
                    return response.status
                return next(event for kind, _, event in events(response) if kind == "diff")["changes"]["q"]["insert"]

        cluster.ok(tenant, "PUT", path, {"queries": ["q"]})
        older, since, acked, later = (cursor_after(key) for key in (0, 1, 1, 1))
        cluster.ok(tenant, "POST", f"{path}/acks", {"cursor": acked, "unchanged_since": since})
        cursor_after(2)
        for host in 1, 2, 3:
            cluster.stop(host)
        cluster.secret = os.urandom(32).hex().encode()
        (cluster.folder / "secret").write_bytes(cluster.secret)
        for host in 1, 2, 3:
            cluster.launch(host)
        cluster.wait_until_ready()

        assert [resume(acked), resume(f"{later}&unchanged_since={since}")] == [[[4]], [[4]]]
        for void in later, f"{later}&unchanged_since={older}", f"{older}&unchanged_since={since}":
            assert resume(void) == 410
