"""One `reshard` may come into force once (bug 157; its sibling for `apply` is mended). Its gateway records it, and the answer does not come. A second operator
sees the new shards, and goes back to one. The command then retries. That must not undo the later change. With CONTROL=1 the answer is only late."""
import socket
import threading
from kit import *

FILES = {"s.dl": ".decl item(n: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n[views.v]\nfrom = "s.item"\npublic = true\n'}
undone = []
status = lambda: c.call("operator", "GET", "/v1/status")[1]


def serve(listener):
    while True:
        with listener.accept()[0] as client, client.makefile("rb") as request:
            line, headers = request.readline().decode().split(), http.client.parse_headers(request)
            if not line:
                continue
            answer = c.open("operator", line[0], line[1], request.read(int(headers.get("content-length", 0))))
            body = answer.read()
            if line[0] == "PUT" and answer.status == 204 and not undone:
                wait_for(lambda: status()["wanted_shards"] == 3, 10)
                undone.append(c.cli("reshard", 1, check=True).stderr.strip())
                if not os.environ.get("CONTROL"):
                    continue
            client.sendall(b"HTTP/1.1 %d X\r\nconnection: close\r\ncontent-length: %d\r\n\r\n%b" % (answer.status, len(body), body))


with Cluster(FILES) as c:
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=serve, args=(listener,), daemon=True).start()
    try:
        said = c.cli("reshard", 3, "--url", f"http://127.0.0.1:{listener.getsockname()[1]}", timeout=25).stderr.strip()
    except subprocess.TimeoutExpired:
        said = "nothing: it still waits after 25 s"
    undone or unclear(said)
    wanted = status()["wanted_shards"]
    (holds if wanted == 1 else broken)(f"`reshard 3` took effect, then `reshard 1` returned; {wanted} are wanted; the first says {said}")
