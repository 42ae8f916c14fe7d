"""A client asks again for a refusal that a proxy has cut off, and for an answer with a charset."""

import subprocess
import threading
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from cutwater import Client
from harness import ROOT, Cluster

FILES = {
    "network.toml": "sources.s.schema = 's.dl'\nviews.e = { from = 's.e', public = true }",
    "s.dl": ".decl e(x: number)",
}
NODE = """
const client = new (await import(process.argv[1])).Client(process.argv[2], process.argv[3]);
await client.answer("q");
for await (const event of client.subscribe("sub")) { console.log(event.kind); break; }
await client.close();
"""


@pytest.mark.bug(502)
@pytest.mark.parametrize("language", ["python", "typescript"])
@pytest.mark.parametrize("way", ["refusal", "charset"])
def test_any_answer_that_is_cut_off_is_asked_for_again(way, language):
    cut = []

    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self):
            if self.path == "/v1/gateways":
                return self.send_error(404)
            with closing(cluster.open("tenant:t", "GET", self.path)) as reply:
                kind = reply.getheader("content-type", "text/plain")
                self.send_response(reply.status)
                self.send_header(
                    "content-type", kind + "; charset=utf-8" * (way == "charset" and kind == "application/json")
                )
                self.end_headers()
                if "event-stream" in kind:
                    while line := reply.readline():
                        self.wfile.write(line)
                body = reply.read()
            if not cut and (b"not_acked" if way == "refusal" else b'"rows"') in body:
                cut.append(body := body[:-5])
            self.wfile.write(body)

    with Cluster(FILES) as cluster:
        proxy = ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
        cluster.register("t", "q", ".decl q(x: number) .output q q(x) :- e(x).")
        cluster.ok("tenant:t", "PUT", "/v1/subscriptions/sub", {"queries": ["q"]})
        cluster.ok("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{cluster.write('s', insert={'e': [[7]]})}")
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        url, token = f"http://127.0.0.1:{proxy.server_port}", cluster.token("tenant:t")
        if language == "python":
            with Client(url, token) as client:
                client.answer("q")
                assert next(client.subscribe("sub")).kind == "snapshot"
        else:
            module = (ROOT / "clients/typescript/dist/index.js").as_uri()
            ran = subprocess.run(
                ["node", "--input-type=module", "-e", NODE, module, url, token],
                capture_output=True,
                text=True,
                timeout=40,
            )
            assert ran.stdout == "snapshot\n", [
                it for it in ran.stderr.splitlines() if "Error" in it or "Refused" in it
            ]
