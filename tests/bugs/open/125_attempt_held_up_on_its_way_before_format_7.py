"""interface.md: "Once a PUT or DELETE of a query has been answered, every gateway honours it".
The cluster is held to format 6, as during an upgrade. A proxy holds a `DELETE` of `cutwater query remove`, which then succeeds at another
gateway. The name is registered anew, and the proxy delivers what it held. That must not delete the new query."""
import socket
import threading
from kit import *

FILES = {"network.toml": '[sources.a]\nschema = "a.dl"\n[views.s]\nfrom = "a.s"\npublic = true\n', "a.dl": ".decl s(x: number)\n"}
RULES = ".decl a(x: number) .output a a(x) :- s(x)."
held = []


def deliver(request, gateway):
    with socket.create_connection((gateway.hostname, gateway.port)) as upstream:
        upstream.sendall(request.replace(b"\r\n\r\n", b"\r\nConnection: close\r\n\r\n"))
        return upstream.makefile("rb").read()


def proxy(listener, gateway):
    while True:
        with listener.accept()[0] as client:
            request = client.recv(1 << 16)
            held.append(request) if request.startswith(b"DELETE") else client.sendall(deliver(request, gateway))


with Cluster(FILES, "--max-format", os.environ.get("FORMAT", 6)) as c:
    c.register("t", "q", RULES)
    listener, gateway = socket.create_server(("127.0.0.1", 0)), urlsplit(c.urls()[0])
    threading.Thread(target=proxy, args=(listener, gateway), daemon=True).start()
    removed = c.cli("query", "remove", "q", "--tenant", "t", "--url", f"http://127.0.0.1:{listener.getsockname()[1]},{c.urls()[0]}")
    if removed.returncode or not held:
        unclear(f"the command did not go by the proxy and succeed: {removed}")
    c.register("t", "q", RULES)
    deliver(held[0], gateway)
    holds("the late attempt changed nothing") if c.call("tenant:t", "GET", "/v1/queries")[1] else broken("the new query is gone")
