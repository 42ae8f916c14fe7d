"""A feed reads all of an earlier feed's hold before it ends that, though a proxy of HTTP/1.0 cuts off the log."""

import json
import threading
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from harness import Cluster, wait_for
from harness.postgres import Feed, Postgres

FILES = {
    "network.toml": """sources.db = { schema = "db.dl", keys.a = ["id"], keys.b = ["id"] }""",
    "db.dl": ".decl a(id: number) .decl b(id: number)",
}


@pytest.mark.bug(516)
@pytest.mark.parametrize("kept", [0, 20], ids=["before a line", "within a line"])
def test_a_feed_of_other_relations_does_not_show_half_a_transaction(kept):
    pages = []

    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self):
            if self.path == "/v1/gateways":
                return self.send_error(404)
            sent = json.loads(self.rfile.read(int(self.headers.get("content-length", 0))) or "null")
            with closing(cluster.open("source:db", self.command, self.path, sent)) as reply:
                body = reply.read()
            if reply.getheader("content-type") == "application/x-ndjson" and not pages:
                pages.append(body := body[:kept])
            self.send_response(reply.status)
            self.send_header("content-type", reply.getheader("content-type", "text/plain"))
            self.end_headers()
            return self.wfile.write(body)

        def do_POST(self):
            self.do_GET()

    with Cluster(FILES) as cluster, Postgres() as postgres:
        postgres.sql("CREATE TABLE a (id int PRIMARY KEY)")
        cluster.write("db", producer="feed", seq=1, continued=True, insert={"b": [[1]]})
        proxy = ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{proxy.server_port}"
        with Feed(cluster, postgres, "--table", "a", "--resnapshot", "--url", url) as feed:
            assert wait_for(lambda: feed.has_stopped() or "following Postgres" in feed.log())
            assert pages and "the relation `b` has part of a transaction" in feed.log()
