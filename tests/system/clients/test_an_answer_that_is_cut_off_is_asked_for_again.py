"""Behind a proxy of HTTP/1.0, only its JSON shows that an answer was cut off. Each client then asks again."""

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
console.log(String((await client.answer("q")).rows));
await client.close();
"""


@pytest.mark.bug(502)
@pytest.mark.parametrize("framing", ["none", "chunks", "length"])
def test_an_answer_that_is_cut_off_is_asked_for_again(framing):
    answers = []

    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self):
            if self.path == "/v1/gateways":
                return self.send_error(404)
            with closing(
                cluster.open("operator" if "/relations/" in self.path else "tenant:t", "GET", self.path)
            ) as reply:
                body = reply.read()
            if b'"rows"' in body:
                answers.append(body)
                body = body[:-5] if len(answers) % 2 else body
            self.protocol_version = "HTTP/1.0" if framing == "none" else "HTTP/1.1"
            self.send_response(reply.status)
            self.send_header("connection", "close")
            if framing == "length":
                self.send_header("content-length", str(len(body)))
            elif framing == "chunks":
                self.send_header("transfer-encoding", "chunked")
                body = b"%x\r\n%b\r\n" % (len(body), body) * bool(body) + b"0\r\n\r\n"
            self.send_header("content-type", reply.getheader("content-type", "text/plain"))
            self.end_headers()
            return self.wfile.write(body)

    with Cluster(FILES) as cluster, ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        cluster.register("t", "q", ".decl q(x: number) .output q q(x) :- e(x).")
        cluster.ok("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{cluster.write('s', insert={'e': [[7]]})}")
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        url, token = f"http://127.0.0.1:{proxy.server_port}", cluster.token("tenant:t")
        try:
            with Client(url, token) as client:
                assert set(client.answer("q").rows) == {(7,)}
            module = (ROOT / "clients/typescript/dist/index.js").as_uri()
            assert subprocess.check_output(["node", "--input-type=module", "-e", NODE, module, url, token]) == b"7\n"
            assert cluster.cli("show", "s.e", "--url", url).stdout == "7\n"
            assert len(answers) >= 6
        finally:
            proxy.shutdown()
