"""`cutwater apply --help`: "A refusal changes nothing" (bug 157). An attempt of `apply` is held up on its way, and its retry is refused, as it would break a
query. The command says so. Later the tenant deletes the query, and the attempt arrives. With CONTROL=1 no attempt is held up."""
import socket
import threading
from kit import *

NETWORK = '[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = "%s"\ninputs.item = "s.item"\n[views.v]\nfrom = "p.out"\npublic = true\n'
RULES = ".decl item, out(n: number)\n.input item\n.output out\nout(n + %d) :- item(n).\n"
OLD = '[views.old]\nfrom = "s.item"\npublic = true\n'
FILES = {"s.dl": ".decl item(n: number)\n", "good.dl": RULES % 0, "bad.dl": RULES % 666, "network.toml": NETWORK % "good.dl" + OLD, "bad.toml": NETWORK % "bad.dl"}
held = []


def serve(listener):
    """Forwards each request, but for the first change that has a good version."""
    while True:
        with listener.accept()[0] as client, client.makefile("rb") as request:
            line, headers = request.readline().decode().split(), http.client.parse_headers(request)
            if not line:
                continue
            asked = line[0], line[1], request.read(int(headers.get("content-length", 0)))
            if line[0] == "POST" and not held and line[1].endswith(f"version={version}") and not os.environ.get("CONTROL"):
                held.append(asked)
                continue
            answer = c.open("operator", *asked)
            body = answer.read()
            client.sendall(b"HTTP/1.1 %d X\r\nconnection: close\r\ncontent-length: %d\r\n\r\n%b" % (answer.status, len(body), body))


with Cluster(FILES) as c:
    c.register("t", "q", ".decl o(n: number)\n.output o\no(n) :- old(n).")
    time.sleep(3)
    version = c.call("operator", "GET", "/v1/network")[1]["version"]
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=serve, args=(listener,), daemon=True).start()
    done = c.cli("apply", c.folder / "bad.toml", "--url", f"http://127.0.0.1:{listener.getsockname()[1]}")
    done.returncode or unclear("it was applied")
    if "may have" in done.stderr:
        holds("it says that the outcome is open")
    c.call("tenant:t", "DELETE", "/v1/queries/q")
    for asked in held:
        c.call("operator", *asked)
    if wait_for(lambda: c.call("operator", "GET", "/v1/network")[1]["revision"] > 1, 10):
        broken(f"`apply` said {done.stderr.strip()!r}, and its network is in force")
    holds("nothing has changed")
