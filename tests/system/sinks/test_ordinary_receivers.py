"""A webhook's sink works with receivers that were not written for it, and with the proxies before them."""

import base64
import hmac
import json
import threading
import time
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from harness import Cluster, eventually, wait_for
from harness.command import start
from harness.sinks import ALARMS, FILES, error_of, order_snapshot, state, stop, subscribe


def serve(respond):
    """The address of a server, where `respond(headers, body)` gives a status, headers and a document."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            status, headers, document = respond(self.headers, body)
            answer = json.dumps(document).encode()
            with suppress(OSError):
                self.send_response_only(status)
                for name, value in (headers | {"content-length": len(answer)}).items():
                    self.send_header(name, str(value))
                self.end_headers()
                self.wfile.write(answer)

        do_GET = do_POST

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def start_sink(cluster, url, *flags):
    return start(cluster, "sink", "http", "s", "--to", url, *flags)


class Limited:
    """Keeps a cursor, knows nothing of parts, and takes bodies of up to 16 KiB. It is down after `posts_left`."""

    def __init__(self):
        self.cursor, self.rows, self.posts_left, self.lock = None, [], 10**6, threading.Lock()
        self.url = serve(self.respond)

    def respond(self, _, body):
        with self.lock:
            if len(body) > 16 << 10 or not self.posts_left:
                return 413 if self.posts_left else 503, {}, {}
            event = json.loads(body)
            if event["previous"] != self.cursor:
                return 409, {}, {"cursor": self.cursor}
            change = event["changes"].get("alarms", {"insert": [], "delete": []})
            kept = [] if event["event"] == "snapshot" else [row for row in self.rows if row not in change["delete"]]
            self.cursor, self.rows, self.posts_left = event["cursor"], kept + change["insert"], self.posts_left - 1
            return 200, {}, {}

    def await_rows(self, sink, rows):
        wait_for(lambda: sorted(self.rows) == rows or sink.has_ended())
        assert sorted(self.rows) == rows, sink.said()[-500:]


def many(port):
    return [[f"vm-{n:08}", port] for n in range(3000)]


@pytest.mark.bug(560)
def test_a_large_diff_comes_in_parts_and_each_row_once_though_its_sink_is_killed(cluster):
    receiver = Limited()
    cluster.write("s", insert={"e": many(1)})
    sink = start_sink(cluster, receiver.url, "--lease", "4s", "--max-body", "1MiB")
    receiver.await_rows(sink, many(1))
    receiver.posts_left = 6
    cluster.write("s", clear=["e"], insert={"e": many(2)})
    eventually(lambda: not receiver.posts_left)
    sink.process.kill()
    assert sorted(receiver.rows) != many(2)

    receiver.posts_left = 10**6
    sink = start_sink(cluster, receiver.url, "--max-body", "8KiB")
    receiver.await_rows(sink, many(2))
    assert "snapshot" not in sink.said()


@pytest.mark.bug(560)
def test_a_snapshot_is_divided_only_with_max_body(cluster):
    receiver = Limited()
    cluster.write("s", insert={"e": many(1)})
    assert "--max-body" in error_of(start_sink(cluster, receiver.url)) and not receiver.rows
    sink = start_sink(cluster, receiver.url, "--max-body", 16 << 10)
    receiver.await_rows(sink, many(1))
    eventually(lambda: state(cluster)["acked"])
    stop(sink)
    sink = start_sink(cluster, receiver.url, "--retry-refusals", "0s")
    order_snapshot(cluster)
    assert "--max-body" in error_of(sink) and sorted(receiver.rows) == many(1)

    cluster.write("s", insert={"e": [["z", 1]]})
    receiver.await_rows(start_sink(cluster, receiver.url, "--max-body", 16 << 10), [*many(1), ["z", 1]])


@pytest.mark.bug(561)
@pytest.mark.parametrize("form", [lambda key: b"whsec_" + base64.b64encode(key), bytes], ids=["standard", "plain"])
def test_a_signature_verifies_as_the_standard_says(cluster, form):
    key, posts = b"0123456789abcdef" * 2, []
    (file := cluster.folder / "key").touch(0o600)
    file.write_bytes(form(key))
    start_sink(cluster, serve(lambda *post: posts.append(post) or (200, {}, {})), "--key-file", file)
    headers, body = eventually(lambda: posts)[0]
    signed = f"{headers['webhook-id']}.{headers['webhook-timestamp']}.".encode() + body
    assert headers["webhook-signature"] == "v1," + base64.b64encode(hmac.digest(key, signed, "sha256")).decode()


def test_during_a_rotation_the_standards_library_verifies_with_either_key(cluster):
    library, posts, flags = pytest.importorskip("standardwebhooks"), [], []
    *secrets, other = ["whsec_" + base64.b64encode(bytes([n]) * 32).decode() for n in range(3)]
    for index, secret in enumerate(secrets):
        (file := cluster.folder / f"key-{index}").touch(0o600)
        file.write_text(secret)
        flags += ["--key-file", file]
    cluster.write("s", insert={"e": [["é", 22]]})
    start_sink(cluster, serve(lambda *post: posts.append(post) or (200, {}, {})), *flags)
    headers, body = eventually(lambda: posts)[0]
    assert [library.Webhook(secret).verify(body, dict(headers)) for secret in secrets] == [json.loads(body)] * 2
    with pytest.raises(library.WebhookVerificationError):
        library.Webhook(other).verify(body, dict(headers))


def test_a_receiver_behind_a_proxy_gets_the_token_that_is_in_the_file_now(cluster):
    def give(text):
        (cluster.folder / "next").write_text(text)
        (cluster.folder / "next").rename(file)

    def respond(headers, body):
        seen.append((headers["host"], headers["x-team"], headers["authorization"]))
        return receiver.respond(headers, body) if headers["authorization"] == wanted else (401, {}, {})

    file, receiver, seen, wanted = cluster.folder / "headers", Limited(), [], "Bearer first"
    # Nothing listens at that address.
    flags, environment = ("--header-file", file, "--proxy", serve(respond)), {"CUTWATER_SINK_TO": "http://127.0.0.1:1/"}
    for mistake, expected in (
        ("Bearer first", "line 1"),
        ("Webhook-Id: 1", "sets `webhook-id` itself"),
        ("", "no header"),
    ):
        give(mistake)
        error = error_of(start(cluster, "sink", "http", "s", *flags, **environment))
        assert expected in error and "first" not in error

    give("Authorization: Bearer first\r\n\nX-Team: net\n")
    sink = start(cluster, "sink", "http", "s", *flags, **environment)
    assert eventually(lambda: receiver.cursor and seen)[0] == ("127.0.0.1:1", "net", "Bearer first")
    wanted, before = "Bearer second", len(seen)
    cluster.write("s", insert={"e": [["vm-1", 22]]})
    eventually(lambda: len(seen) > before + 1)
    give("Authorization: Bearer second")
    receiver.await_rows(sink, [["vm-1", 22]])


@pytest.mark.parametrize("last", [(404, "1s"), (410, "1h")], ids=["for_too_long", "gone"])
def test_a_receiver_that_has_worked_may_refuse_for_a_while(cluster, last):
    receiver, refusals = Limited(), []
    url = serve(lambda *post: (refusals.pop(), {"location": "/other"}, {}) if refusals else receiver.respond(*post))
    sink = start_sink(cluster, url)
    eventually(lambda: state(cluster)["acked"])
    refusals += [302, 400, 401, 404]
    cluster.write("s", insert={"e": [["vm-1", 22]]})
    receiver.await_rows(sink, [["vm-1", 22]])
    stop(sink)

    status, patience = last
    refusals += [status] * 1000
    cluster.write("s", insert={"e": [["vm-2", 22]]})
    assert str(status) in error_of(start_sink(cluster, url, "--retry-refusals", patience))


@pytest.mark.bug(563)
def test_a_sink_and_a_gateway_name_themselves():
    agents = {}
    url = serve(lambda headers, body: agents.update({bool(body): headers.get("user-agent", "")}) or (200, {}, {}))
    with Cluster(FILES, "--oidc-issuer", url, "--oidc-audience", "cutwater", "--oidc-subject-claim", "org") as cluster:
        subscribe(cluster, {"alarms": ALARMS})
        start_sink(cluster, url)
        eventually(lambda: len(agents) == 2)
        assert all(agent.startswith("cutwater/") for agent in agents.values())


@pytest.mark.bug(564)
@pytest.mark.parametrize("is_killed", [False, True], ids=["retry", "takeover"])
def test_one_idempotency_key_has_one_body(cluster, is_killed):
    """The answer to each new POST with `vm-1` is lost."""
    seen, doomed = {}, []

    def respond(headers, body):
        if (key := headers["idempotency-key"]) in seen:
            return 200 if seen[key] == body else 422, {}, {}
        seen[key] = body
        if b"vm-1" in body and doomed:
            doomed.pop().process.kill()
        return 502 if b"vm-1" in body else 200, {}, {}

    sink = start_sink(cluster, url := serve(respond), "--lease", "5s")
    eventually(lambda: state(cluster)["acked"])
    if is_killed:
        doomed.append(sink)
        sink = start_sink(cluster, url)
    cluster.write("s", insert={"e": [["vm-1", 22]]})
    cluster.write("s", insert={"e": [["vm-2", 22]]})
    wait_for(lambda: "vm-2" in str(seen) or sink.has_ended())
    assert "vm-2" in str(seen), sink.said()[-300:]


@pytest.mark.bug(565)
def test_neither_a_sink_nor_its_standby_posts_before_retry_after(cluster):
    times = []
    url = serve(lambda *_: times.append(time.monotonic()) or (429, {"retry-after": 5}, {}))
    for _ in range(2):
        start_sink(cluster, url, "--lease", "30s")
    eventually(lambda: len(times) > 1)
    assert times[1] - times[0] >= 5
