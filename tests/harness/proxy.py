"""Proxies before a gateway: nginx, and one that loses requests or responses on demand."""

import socket
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Literal
from urllib.parse import urlsplit

from .cluster import PORT, Cluster
from .waiting import eventually

NGINX = """daemon off; master_process off; pid pid; events {}
http { access_log off; client_body_temp_path t1; proxy_temp_path t2; fastcgi_temp_path t3; uwsgi_temp_path t4;
       scgi_temp_path t5; server { listen 127.0.0.1:%d; location %s { proxy_pass %s/; } } }"""


@contextmanager
def nginx(cluster: Cluster, path: str = "/") -> Iterator[str]:
    """The address of one that has nothing but `proxy_pass`, from this path to the first gateway."""
    url = f"http://127.0.0.1:{PORT + 70}"
    cluster.define({"nginx.conf": NGINX % (PORT + 70, path, cluster.urls()[0])})
    with subprocess.Popen(["nginx", "-p", cluster.folder, "-e", "nginx.log", "-c", "nginx.conf"]) as server:
        try:
            eventually(lambda: cluster.once(None, "GET", f"{path}readyz", url=url)[0] == 200)
            yield url
        finally:
            server.kill()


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
