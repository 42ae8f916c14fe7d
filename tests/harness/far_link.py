"""An HTTP proxy that stands for the way from another region to a gateway."""

import json
import random
import threading
import time
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from .cluster import Cluster

REFUSAL = json.dumps({"title": "", "status": 400, "code": "bad_body", "detail": "no such relation any more"}).encode()


class FarLink(ThreadingHTTPServer):
    """Passes a subject's requests on. Each way takes 35 ms, give or take the `jitter`, so they overtake one another.

    It loses that share of the writes, and as many of their answers. It refuses half the retries of the latter, as a
    gateway does after a revision. No revision can have an empty transaction refused so.
    """

    request_queue_size = 64

    def __init__(self, cluster: Cluster, subject: str, jitter: float = 0, loss: float = 0) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.cluster, self.subject, self.jitter, self.loss = cluster, subject, jitter, loss
        self.url, self.gateway = f"http://127.0.0.1:{self.server_port}", cluster.urls()[0]
        self.unanswered: set[int] = set()
        """The first `seq` of each write whose answer it has lost."""
        self.sent_ahead = 0
        """How many writes have come while their producer had others in flight."""
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def carries(self, is_write: bool) -> bool:
        time.sleep(0.035 + random.uniform(-self.jitter, self.jitter))
        return not is_write or random.random() >= self.loss


class _Handler(BaseHTTPRequestHandler):
    server: FarLink

    def do_GET(self) -> None:
        link, body = self.server, self.rfile.read(int(self.headers.get("content-length", 0)))
        write = json.loads(body or "{}")
        link.sent_ahead += bool(write.get("pipeline", {}).get("unanswered"))
        if not link.carries(bool(write)):
            return
        status, answer = 400, REFUSAL
        is_empty = not any(map(write.get, ("insert", "delete", "clear", "transactions")))
        if is_empty or write.get("seq") not in link.unanswered or random.random() < 0.5:
            with link.cluster.send(link.subject, self.command, self.path, body, url=link.gateway) as response:
                status, answer = response.status, response.read()
        if link.carries(bool(write)):
            with suppress(OSError):
                self.send_response_only(status)
                self.send_header("content-type", "application/json" if status == 200 else "application/problem+json")
                self.send_header("content-length", str(len(answer)))
                self.end_headers()
                self.wfile.write(answer)
        elif status == 200:
            link.unanswered.add(write["seq"])

    def do_POST(self) -> None:
        self.do_GET()
