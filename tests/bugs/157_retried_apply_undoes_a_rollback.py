"""One `apply` may come into force once (bug 157). Its gateway stages it, and the answer does not come. A second operator sees the bad rules in force, and
rolls back. The command then retries. That must not bring the bad rules back. With CONTROL=1 the answer is only late."""
import socket
import threading
from kit import *

NETWORK = '[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = "%s"\ninputs.item = "s.item"\n[views.v]\nfrom = "p.out"\npublic = true\n'
RULES = ".decl item, out(n: number)\n.input item\n.output out\nout(n + %d) :- item(n).\n"
FILES = {"s.dl": ".decl item(n: number)\n", "good.dl": RULES % 0, "bad.dl": RULES % 666, "network.toml": NETWORK % "good.dl", "bad.toml": NETWORK % "bad.dl"}
rollbacks = []
network = lambda: c.call("operator", "GET", "/v1/network")[1]


def serve(listener):
    while True:
        with listener.accept()[0] as client, client.makefile("rb") as request:
            line, headers = request.readline().decode().split(), http.client.parse_headers(request)
            if not line:
                continue
            answer = c.open("operator", line[0], line[1], request.read(int(headers.get("content-length", 0))))
            body = answer.read()
            if line[0] == "POST" and answer.status == 200 and not rollbacks:
                wait_for(lambda: network()["revision"] == 2, 30), time.sleep(2)
                rollbacks.append(c.cli("rollback", check=True).stderr.splitlines()[-1])
                if not os.environ.get("CONTROL"):
                    continue
            client.sendall(b"HTTP/1.1 %d X\r\nconnection: close\r\ncontent-length: %d\r\n\r\n%b" % (answer.status, len(body), body))


with Cluster(FILES) as c:
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=serve, args=(listener,), daemon=True).start()
    done = c.cli("apply", c.folder / "bad.toml", "--url", f"http://127.0.0.1:{listener.getsockname()[1]}")
    rollbacks or unclear(done.stderr)
    if "bad.dl" in (now := network())["present"]["files"]:
        broken(f"after one `apply` and one `rollback` ({rollbacks[0]}), the bad rules are in force as revision {now['revision']}")
    holds(done.stderr.strip())
