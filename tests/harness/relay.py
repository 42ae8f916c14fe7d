"""Stand-ins for what may lie between a command and a gateway: a slow link, and an HTTP proxy that a test steers."""

import http.client
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from .cluster import Cluster
from .proxy import Proxy


class SlowLink(Proxy):
    """Carries so many bytes a second each way, and never pauses."""

    def __init__(self, port: int, gateway: str, rate: int) -> None:
        self.rate = rate
        super().__init__(port, gateway)

    def pump(self, source: socket.socket, target: socket.socket, is_response: bool) -> None:
        with suppress(OSError):
            while data := source.recv(16384):
                target.sendall(data)
                time.sleep(len(data) / self.rate)
        for end in (source, target):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


class Request(NamedTuple):
    method: str
    target: str
    body: bytes


class Relay:
    """Passes requests on as the operator's, one at a time.

    It closes the connection in place of passing one on if `holds` is true of it, and in place of its response if
    `loses` is true of it and its status. Either may take its time.
    """

    def __init__(
        self,
        cluster: Cluster,
        holds: Callable[[Request], bool] = lambda _: False,
        loses: Callable[[Request, int], bool] = lambda *_: False,
    ) -> None:
        self.cluster, self.holds, self.loses = cluster, holds, loses
        self.held: list[Request] = []
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            with self.listener.accept()[0] as client, client.makefile("rb") as stream:
                line, headers = stream.readline().decode().split(), http.client.parse_headers(stream)
                if line:
                    self.serve(client, Request(line[0], line[1], stream.read(int(headers.get("content-length", 0)))))

    def serve(self, client: socket.socket, request: Request) -> None:
        if self.holds(request):
            self.held.append(request)
            return
        response = self.cluster.send("operator", *request)
        body = response.read()
        if not self.loses(request, response.status):
            fields = f"content-type: {response.getheader('content-type')}\r\ncontent-length: {len(body)}"
            client.sendall(f"HTTP/1.1 {response.status} X\r\nconnection: close\r\n{fields}\r\n\r\n".encode() + body)
