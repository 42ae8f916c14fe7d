"""feeds.md: a transaction of any size arrives, in parts. The cluster takes each part, but needs longer for one than `wal_sender_timeout`, here for a slow link.
With CONTROL=1 that setting is longer. RATE=100000 TIMEOUT=60 WAIT=700 shows it with Postgres's default."""
from feedkit import *

RATE, WAIT = int(os.environ.get("RATE", 600_000)), int(os.environ.get("WAIT", 150))
TIMEOUT = os.environ.get("TIMEOUT", 60 if os.environ.get("CONTROL") else 5)


class Slow(Proxy):
    def pump(self, source, target, is_response):
        with contextlib.suppress(OSError):
            while data := source.recv(16384):
                target.sendall(data), time.sleep(len(data) / RATE)
        for end in (source, target):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


with Postgres(f"wal_sender_timeout={TIMEOUT}s") as postgres, Cluster(network("rule(id: number, vm: symbol)")) as cluster:
    postgres.sql("CREATE TABLE rule (id int PRIMARY KEY, vm text)")
    proxy = Slow(PORT + 80, cluster.urls()[0])
    proxy.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
    with Feed(cluster, postgres, CUTWATER_URL=proxy.url) as feed:
        feed.await_stream()
        postgres.sql("INSERT INTO rule SELECT id, repeat('x', 1000) FROM generate_series(1, 30000) id")
        began = time.time()
        if wait_for(lambda: rows(cluster, "rule"), WAIT, 2):
            holds(f"it came after {time.time() - began:.0f} s")
        parts = [min(it["insert"]["rule"])[0] for it in logged(cluster) if "insert" in it]
        broken(f"the source is still held; its parts begin at the rows {parts}; {[line for line in feed.log().splitlines() if 'again' in line][-1:]}")
