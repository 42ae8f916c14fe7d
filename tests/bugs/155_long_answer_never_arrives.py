"""`cutwater answer` of 12 MB over a link of 250 kB/s, which never pauses. It must arrive. With CONTROL=1 the link has 500 kB/s."""
from feedkit import *

RATE = 500_000 if os.environ.get("CONTROL") else 250_000


class Slow(Proxy):
    def pump(self, source, target, is_response):
        with contextlib.suppress(OSError):
            while data := source.recv(16384):
                target.sendall(data), time.sleep(len(data) / RATE)
        for end in (source, target):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


with Cluster(network("rule(id: number, vm: symbol)")) as cluster:
    cluster.write("db", insert={"rule": [[id, "x" * 1000] for id in range(12_000)]})
    cluster.call("operator", "PUT", "/v1/queries/all", ".decl o(id: number, vm: symbol)\n.output o\no(id, vm) :- rule(id, vm).")
    done = cluster.cli("answer", "all", "--at-least", "db:1", "--url", Slow(PORT + 80, cluster.urls()[0]).url)
    broken(done.stderr.strip()) if done.returncode else holds(done.stderr.strip())
