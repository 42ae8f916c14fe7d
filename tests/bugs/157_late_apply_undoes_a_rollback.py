"""revisions.md: a `rollback` that has returned is in force. A proxy holds the attempts of `apply`, which then succeeds at another gateway.
The network is rolled back, and the proxy delivers what it held. That must not bring the bad rules back. Nor may a late `reshard` undo a later one."""
import socket
import threading
from kit import *

NETWORK = '[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = "%s"\ninputs.item = "s.item"\n[views.v]\nfrom = "p.out"\npublic = true\n'
RULES = ".decl item, out(n: number)\n.input item\n.output out\nout(n + %d) :- item(n).\n"
FILES = {"s.dl": ".decl item(n: number)\n", "good.dl": RULES % 0, "bad.dl": RULES % 666, "network.toml": NETWORK % "good.dl", "bad.toml": NETWORK % "bad.dl"}
held = []


def hold(listener):
    while True:
        with listener.accept()[0] as client, client.makefile("rb") as request:
            line, headers = request.readline().decode().split(), http.client.parse_headers(request)
            if line and line[0] != "GET":
                held.append((line[0], line[1], request.read(int(headers.get("content-length", 0)))))
            elif line:
                body = c.open("operator", "GET", line[1]).read()
                client.sendall(b"HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: %d\r\n\r\n%b" % (len(body), body))


with Cluster(FILES) as c:
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=hold, args=(listener,), daemon=True).start()
    urls = f"http://127.0.0.1:{listener.getsockname()[1]},{c.urls()[0]}"
    for first, second in [(["apply", c.folder / "bad.toml"], ["rollback"]), (["reshard", 3], ["reshard", 1])]:
        c.cli(*first, "--url", urls, check=True)
        c.cli(*second, check=True)
        held or unclear("nothing went by the proxy")
        if (status := c.call("operator", *held.pop())[0]) != 409:
            broken(f"the late `{first[0]}` got {status}")
    holds("the late attempts were refused")
