"""A small network with the subscription `s`, and the targets of its sinks."""

import json
import signal
import threading
import time
from collections.abc import Mapping
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from subprocess import CalledProcessError
from typing import Any

from .cluster import PORT, Cluster
from .command import Command, start
from .postgres import Postgres
from .waiting import eventually, wait_for

FILES = {
    "network.toml": "sources.s.schema = 's.dl'\nviews.e = { from = 's.e', public = true }",
    "s.dl": ".decl e(vm: symbol, port: number)",
}
ALARMS = ".decl a(vm: symbol, port: number) .output a a(vm, port) :- e(vm, port)."
LOW = ALARMS.removesuffix(".") + ", port < 100."

Rows = list[tuple[int | str, ...]]


def subscribe(cluster: Cluster, queries: Mapping[str, str], *flags: object) -> None:
    for name, rules in queries.items():
        cluster.ok("operator", "PUT", f"/v1/queries/{name}", rules)
    eventually(lambda: cluster.cli("subscription", "set", "s", ",".join(queries), *flags).returncode == 0)


def state(cluster: Cluster) -> Any:
    return cluster.ok("operator", "GET", "/v1/subscriptions/s")


def order_snapshot(cluster: Cluster) -> None:
    cluster.ok("operator", "POST", "/v1/subscriptions/s/resnapshot")


def start_sink(cluster: Cluster, target: "Postgres | Receiver", *flags: object) -> Command:
    kind, flag = ("postgres", "--database") if isinstance(target, Postgres) else ("http", "--to")
    return start(cluster, "sink", kind, "s", flag, target.url, "--log", "info", *flags)


def stop(sink: Command) -> None:
    sink.signal(signal.SIGTERM)
    sink.process.wait(60)


def error_of(sink: Command) -> str:
    """Waits until it stops, and gives the reason."""
    assert wait_for(sink.has_ended), "the sink goes on: " + sink.said()[-1000:]
    return sink.said().partition("error: ")[2]


def select(postgres: Postgres, statement: str) -> Rows | None:
    """Its rows, or None while Postgres is down or lacks a table."""
    with suppress(CalledProcessError):
        return postgres.sql(statement)
    return None


def await_rows(sink: Command, postgres: Postgres, expected: Rows, statement: str = "TABLE alarms") -> None:
    """Asserts that a statement comes to give just these rows, and that the sink goes on."""
    wait_for(lambda: select(postgres, statement) == expected or sink.has_ended())
    assert select(postgres, statement) == expected and not sink.has_ended(), sink.said()[-1000:]


class Receiver:
    """A webhook that takes each event once. It is `busy` for so many seconds before it reads a POST."""

    def __init__(self, host: str = "127.0.0.1") -> None:
        self.url, self.busy, self.conflicts = f"http://{host}:{PORT + 91}", 0.0, 0
        self.cursor: str | None = None
        self.events: list[Any] = []
        self.lock = threading.Lock()
        receiver = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self) -> None:
                with suppress(OSError, ValueError):
                    receiver.take(self)

        threading.Thread(target=ThreadingHTTPServer((host, PORT + 91), Handler).serve_forever, daemon=True).start()

    def take(self, request: BaseHTTPRequestHandler) -> None:
        time.sleep(self.busy)
        event = json.loads(request.rfile.read(int(request.headers["content-length"])))
        with self.lock:
            if follows := event["previous"] == self.cursor:
                self.cursor = event["cursor"]
                self.events.append(event)
            self.conflicts += not follows
            body = json.dumps({"cursor": self.cursor}).encode()
        request.send_response_only(200 if follows else 409)
        request.send_header("content-length", str(len(body)))
        request.end_headers()
        request.wfile.write(body)
