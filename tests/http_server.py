"""An HTTP server that a test puts between a client and a gateway."""

import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


@contextmanager
def serving(respond):
    """The address of a server. It hangs up where `respond(method, path, headers, body)` gives no response."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            if response := respond(self.command, self.path, dict(self.headers), body):
                self.send_response(response.status_code)
                for name in response.headers.keys() - {"transfer-encoding", "connection"}:
                    self.send_header(name, response.headers[name])
                self.send_header("connection", "close")
                self.end_headers()
                self.wfile.write(response.content)

        do_POST = do_PUT = do_DELETE = do_GET

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
