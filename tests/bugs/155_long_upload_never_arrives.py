"""docs/limits.md gives a body 2 min to arrive. `cutwater write` sends 20 MB over a link of 250 kB/s, which never pauses (bug 155, the other way).
It must be written. With CONTROL=1 the link has 1 MB/s."""
from feedkit import *

RATE = 1_000_000 if os.environ.get("CONTROL") else 250_000


class Slow(Proxy):
    def pump(self, source, target, is_response):
        with contextlib.suppress(OSError):
            while data := source.recv(16384):
                target.sendall(data), time.sleep(len(data) / RATE)
        for end in (source, target):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


with Cluster(network("rule(id: number, vm: symbol)")) as cluster:
    transaction = json.dumps({"insert": {"rule": [[id, "x" * 1000] for id in range(20_000)]}})
    done = cluster.cli("write", "db", "--url", Slow(PORT + 80, cluster.urls()[0]).url, input=transaction, timeout=300)
    broken(f"{done.stderr.strip()}; the log has {len(logged(cluster))}") if done.returncode else holds(done.stdout.strip())
