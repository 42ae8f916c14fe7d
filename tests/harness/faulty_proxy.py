"""An HTTP proxy before a cluster, which does with each request what the test tells it to.

It speaks HTTP/1.0, so by default only the end of a connection ends a body. It hides the cluster's own `503` and `307`,
so that the only faults are those of the test.
"""

import json
import threading
from collections.abc import Callable
from contextlib import closing, suppress
from http.client import HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

from .cluster import Cluster
from .streams import Response

PROBLEM = "application/problem+json"


class Exchange(BaseHTTPRequestHandler):
    """One request. A fault that sends nothing closes its connection."""

    server: "FaultyProxy"

    def do_GET(self) -> None:
        self.body = self.rfile.read(int(self.headers.get("content-length", 0)))
        self.parameters = dict(parse_qsl(urlsplit(self.path).query))
        # A cluster that is stopped has no gateway to choose.
        with suppress(OSError, HTTPException, IndexError):
            self.server.fault_for(self)(self)

    do_POST = do_PUT = do_DELETE = do_GET

    def ask(self) -> Response:
        """Sends the request on."""
        token, accept = self.headers.get("authorization", "").removeprefix("Bearer "), self.headers.get("accept")
        return self.server.cluster.open(None, self.command, self.path, self.body or None, token=token, accept=accept)

    def begin(self, status: int, headers: dict[str, str | None]) -> None:
        self.send_response_only(status)
        for name, value in (headers | {"connection": "close"}).items():
            if value is not None:
                self.send_header(name, value)
        self.end_headers()

    def relay(self, goes_on: Callable[[bytes], bool] = lambda _: True) -> None:
        """Passes on the answer a line at a time, until one with which it does not go on."""
        with closing(self.ask()) as answer:
            self.begin(answer.status, {name: answer.getheader(name) for name in ("content-type", "cutwater-lease")})
            while (line := answer.readline()) and goes_on(line):
                self.wfile.write(line)


Fault = Callable[[Exchange], object]


class FaultyProxy(ThreadingHTTPServer):
    """It runs until the test ends. Requests are told apart by the end of their path."""

    request_queue_size = 128

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(("127.0.0.1", 0), Exchange)
        self.cluster, self.url = cluster, f"http://127.0.0.1:{self.server_port}"
        self.next: dict[str, list[Fault]] = {}
        """What the next requests get, one each."""
        self.otherwise: dict[str, Fault] = {}
        """What all others get, if they are not to be forwarded."""
        self._seen: list[Exchange] = []
        self._lock = threading.Lock()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def seen(self, ending: str) -> list[Exchange]:
        return [exchange for exchange in self._seen if urlsplit(exchange.path).path.endswith(ending)]

    def fault_for(self, exchange: Exchange) -> Fault:
        with self._lock:
            self._seen.append(exchange)
            is_meant = urlsplit(exchange.path).path.endswith
            for ending, faults in self.next.copy().items():
                if faults and is_meant(ending):
                    return faults.pop(0)
            return next((fault for ending, fault in self.otherwise.copy().items() if is_meant(ending)), forward)


def forward(exchange: Exchange) -> None:
    exchange.relay()


def drop(_: Exchange) -> None:
    """The request is lost."""


def mute(exchange: Exchange) -> None:
    """Its answer is lost."""
    exchange.ask().close()


def answer(status: int, body: object = "<html>", kind: str = "text/html", **headers: str) -> Fault:
    """The proxy answers by itself."""

    def fault(exchange: Exchange) -> None:
        exchange.begin(status, {"content-type": kind, **headers})
        exchange.wfile.write((body if isinstance(body, str) else json.dumps(body)).encode())

    return fault


def refuse(status: int, code: str) -> Fault:
    """As a gateway would."""
    return answer(status, {"title": "No", "status": status, "code": code, "detail": f"this is {code}"}, PROBLEM)


def shorten(framing: str = "none", suffix: str = "") -> Fault:
    """The answer lacks its last bytes, and only its JSON shows that. The suffix is for its type."""

    def fault(exchange: Exchange) -> None:
        with closing(exchange.ask()) as whole:
            body, headers = whole.read()[:-5], {"content-type": whole.getheader("content-type", "") + suffix}
        exchange.protocol_version = "HTTP/1.0" if framing == "none" else "HTTP/1.1"
        if framing == "length":
            headers["content-length"] = str(len(body))
        elif framing == "chunks":
            headers["transfer-encoding"], body = "chunked", b"%x\r\n%b\r\n0\r\n\r\n" % (len(body), body)
        exchange.begin(whole.status, {**headers})
        exchange.wfile.write(body)

    return fault


def cut_at(text: bytes) -> Fault:
    """The answer ends before the first line that has this text."""
    return lambda exchange: exchange.relay(lambda line: text not in line)
