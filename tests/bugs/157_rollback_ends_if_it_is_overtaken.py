"""A `rollback` undoes the revision that it found in force, and no other (bug 157). A proxy holds its request while a second operator
applies a mend. The command must not then put the first rules in place of those. With CONTROL=1 nobody overtakes it."""
import socket
import threading
from kit import *

NETWORK = '[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = "%s.dl"\ninputs.item = "s.item"\n[views.v]\nfrom = "p.out"\npublic = true\n'
RULES = ".decl item, out(n: number)\n.input item\n.output out\nout(n + %d) :- item(n).\n"
FILES = {"s.dl": ".decl item(n: number)\n", "first.dl": RULES % 0, "bad.dl": RULES % 666, "mend.dl": RULES % 1,
         "network.toml": NETWORK % "first", "bad.toml": NETWORK % "bad", "mend.toml": NETWORK % "mend"}
mends = []


def serve(listener):
    while True:
        with listener.accept()[0] as client, client.makefile("rb") as request:
            line, headers = request.readline().decode().split(), http.client.parse_headers(request)
            if not line:
                continue
            if line[0] == "POST" and not mends and not os.environ.get("CONTROL"):
                mends.append(c.cli("apply", c.folder / "mend.toml", check=True))
            answer = c.open("operator", line[0], line[1], request.read(int(headers.get("content-length", 0))))
            body = answer.read()
            head = f"HTTP/1.1 {answer.status} X\r\nconnection: close\r\ncontent-type: {answer.getheader('content-type')}\r\ncontent-length: {len(body)}\r\n\r\n"
            client.sendall(head.encode() + body)


with Cluster(FILES) as c:
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=serve, args=(listener,), daemon=True).start()
    c.cli("apply", c.folder / "bad.toml", check=True)
    done = c.cli("rollback", "--url", f"http://127.0.0.1:{listener.getsockname()[1]}")
    now = c.call("operator", "GET", "/v1/network")[1]
    mends or os.environ.get("CONTROL") or unclear(done.stderr)
    if ("mend.dl" if mends else "first.dl") not in now["present"]["files"] or (done.returncode == 0) == bool(mends):
        broken(f"the rollback ended with {done.returncode}, and revision {now['revision']} has {list(now['present']['files'])}")
    holds(done.stderr.strip())
