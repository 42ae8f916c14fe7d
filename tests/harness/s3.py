"""A real S3 server on loopback, and a proxy before it that a test can make fail."""

import fcntl
import http.client
import json
import os
import random
import subprocess
import tempfile
import threading
from collections.abc import Callable
from contextlib import closing, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Literal

from .cluster import PORT
from .waiting import HarnessError, eventually

KEY, SECRET, BUCKET = "archiver-key-id", "archiver-secret-key", "bucket"
SLOW_DOWN = b"<Error><Code>SlowDown</Code><Message>Please reduce your request rate.</Message></Error>"


def _claim_ports() -> int:
    """The first of a few that no other test has until this one ends. SeaweedFS names sockets in /tmp for them."""
    for port in range(PORT + 700, PORT + 1700, 10):
        with suppress(BlockingIOError, PermissionError):
            fcntl.flock(os.open(f"/tmp/cutwater-s3-{port}.lock", os.O_CREAT, 0o600), fcntl.LOCK_EX | fcntl.LOCK_NB)
            return port
    raise HarnessError("too many S3 servers are running")


class S3:
    """SeaweedFS, until the test ends. `environment` has all that a command needs to reach it through the proxy.

    In the `mode` "down" the proxy closes every connection. In "flaky" it throttles some requests, and cuts off the
    responses to others after they have taken effect. In "careless" it hides that an object was there already.
    `intercept` gets each request's method and path first, and may give a status and an error's code to answer with.
    """

    def __init__(self, weed: str) -> None:
        port = _claim_ports()
        self.folder, self.port = Path(tempfile.mkdtemp(prefix="s3-")), port
        self.mode: Literal["pass", "down", "flaky", "careless"] = "pass"
        self.intercept: Callable[[str, str], tuple[int, str] | None] = lambda _method, _path: None
        self.faults, self.random = 0, random.Random(80)
        identity = {"name": "a", "credentials": [{"accessKey": KEY, "secretKey": SECRET}], "actions": ["Admin"]}
        (self.folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
        flags = {"dir": self.folder, "ip": "127.0.0.1", "s3.config": self.folder / "s3.json", "s3.port": port}
        flags |= {"master.port": port + 1, "volume.port": port + 2, "filer.port": port + 3, "s3.port.iceberg": 0}
        flags |= {f"{part}.localSocket": self.folder / f"{part}.sock" for part in ("s3", "filer")}
        flags |= {"master.telemetry": "false", "master.volumeSizeLimitMB": 1024, "volume.max": 100}
        flags |= {"volume.minFreeSpace": "10MiB"}
        with open(self.folder / "log", "w") as log:
            command = [weed, "server", "-s3", *(f"-{name}={value}" for name, value in flags.items())]
            self.process = subprocess.Popen(command, cwd=self.folder, stdout=log, stderr=log, env={"GOMAXPROCS": "2"})
        # It takes no object in its first 15 s.
        eventually(lambda: self.status(port + 3, "POST", f"/buckets/{BUCKET}/") == 201)
        eventually(lambda: self.status(port + 1, "GET", f"/dir/assign?collection={BUCKET}") == 200)
        eventually(lambda: self.status(port, "GET", "/healthz") == 200)
        server = type("Server", (ThreadingHTTPServer,), {"request_queue_size": 64})
        proxy = server(("127.0.0.1", 0), type("Handler", (_Handler,), {"s3": self}))
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        self.url = f"s3://{BUCKET}/some path"
        self.environment = {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{proxy.server_port}",
            "AWS_ACCESS_KEY_ID": KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET,
            "AWS_REGION": "us-east-1",
            "NO_PROXY": "127.0.0.1",
        }

    @staticmethod
    def status(port: int, method: str, target: str, body: bytes | None = None) -> int | None:
        with suppress(OSError), closing(http.client.HTTPConnection("127.0.0.1", port, timeout=30)) as connection:
            connection.request(method, target, body)
            return connection.getresponse().status
        return None


class _Handler(BaseHTTPRequestHandler):
    s3: S3

    def forward(self) -> None:
        body, mode = self.rfile.read(int(self.headers.get("Content-Length", 0))), self.s3.mode
        fault = self.s3.random.choice(["throttle", "lose", "cut", *[None] * 9]) if mode == "flaky" else None
        self.s3.faults += fault is not None
        if mode == "down":
            return
        if refusal := self.s3.intercept(self.command, self.path):
            body = f"<Error><Code>{refusal[1]}</Code></Error>".encode()
            self.respond(refusal[0], [("Content-Length", str(len(body)))], body)
            return
        if fault == "throttle":
            self.respond(503, [("Content-Length", str(len(SLOW_DOWN)))], SLOW_DOWN * (self.command != "HEAD"))
            return
        with closing(http.client.HTTPConnection("127.0.0.1", self.s3.port)) as connection:
            connection.request(self.command, self.path, body, dict(self.headers))
            response = connection.getresponse()
            status, body = response.status, response.read()
        headers = [(name, value) for name, value in response.getheaders() if name != "Transfer-Encoding"]
        if mode == "careless" and status == 412:
            self.respond(200, [("ETag", '"0"'), ("Content-Length", "0")], b"")
        elif fault != "lose":
            is_object = "list-type" not in self.path
            self.respond(status, headers, body[: len(body) // 2] if fault == "cut" and is_object else body)

    def respond(self, status: int, headers: list[tuple[str, str]], body: bytes) -> None:
        with suppress(OSError):
            self.send_response_only(status)
            for name, value in headers:
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward  # noqa: N815
