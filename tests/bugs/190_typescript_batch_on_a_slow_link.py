"""Bug 155 in TypeScript. docs/limits.md gives a body 2 min to arrive. A producer is sent 4,000 transactions of 1 kB, of which it makes one batch, over a link of 60 kB/s
that never pauses. They must be written. With CONTROL=1 the link has 150 kB/s. Run it in the repository's root."""
from feedkit import *

RATE = 150_000 if os.environ.get("CONTROL") else 60_000
SCRIPT = """
const [gateway, token] = process.argv.slice(2), producer = new cutwater.Client(gateway, token, { timeoutMs: 100_000 }).producer("db");
await Promise.all(Array.from({ length: 4000 }, (_, id) => producer.send({ insert: { rule: [[id, "x".repeat(1000)]] } })));
console.log(JSON.stringify(await producer.flush().then(() => "", String)));
process.exit(0);
"""


class Slow(Proxy):
    def pump(self, source, target, is_response):
        with contextlib.suppress(OSError):
            while data := source.recv(16384):
                target.sendall(data), time.sleep(len(data) / RATE)
        for end in (source, target):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


with Cluster(network("rule(id: number, vm: symbol)")) as cluster:
    proxy = Slow(PORT + 80, cluster.urls()[0])
    proxy.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
    said = node(SCRIPT, proxy.url, cluster.token("source:db"), timeout=200)
    broken(f"{said}; the log has {len(logged(cluster))}") if said else holds(f"the log has {len(logged(cluster))}")
