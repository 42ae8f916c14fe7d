"""A TCP proxy before a gateway, which loses requests or responses on demand."""

import socket
import threading
from contextlib import suppress
from typing import Literal
from urllib.parse import urlsplit


class Proxy:
    """Forwards from a port to a gateway's URL, until the test ends.

    In the `mode` "drop" it closes each connection at its next bytes. In "mute" it forwards a write, and closes in
    place of the response: `muted` counts those, and `spare` more get through first.
    """

    def __init__(self, port: int, gateway: str) -> None:
        self.url, self.gateway = f"http://127.0.0.1:{port}", urlsplit(gateway)
        self.mode: Literal["pass", "drop", "mute"] = "pass"
        self.muted = self.spare = 0
        self.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            near = self.listener.accept()[0]
            try:
                far = socket.create_connection((self.gateway.hostname, self.gateway.port or 80))
            except OSError:
                near.close()
                continue
            for ends in ((near, far, False), (far, near, True)):
                threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source: socket.socket, target: socket.socket, is_response: bool) -> None:
        with suppress(OSError):
            while (data := source.recv(65536)) and self.mode != "drop":
                if is_response and self.mode == "mute" and b'"position"' in data:
                    if not self.spare:
                        self.muted += 1
                        break
                    self.spare -= 1
                target.sendall(data)
        for end in (source, target):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
