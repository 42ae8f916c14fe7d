"""Bug 181, TypeScript. `write(A)` ends in `Unavailable` while connections are refused. Its next attempt is written, and the answer is lost in a partition. Another producer
deletes the row. Then A is written again, and the outage outlasts that too. Its receipt must reject with `Ambiguous`, or the row must be there.
With CONTROL=1 the first attempt is broken off and not refused, which is all the difference. Run it in the repository's root."""
from feedkit import *

SCRIPT = """
import net from "node:net";
const [gateway, port, token, control] = process.argv.slice(2), far = new URL(gateway), sleep = (ms) => new Promise((done) => setTimeout(done, ms));
let mode = "reset", isWritten = false;
const sockets = new Set(), proxy = net.createServer((near) => {
  if (mode === "reset") return near.on("data", () => near.destroy());
  const up = net.connect(far.port, far.hostname);
  for (const it of [near, up]) sockets.add(it), it.on("error", () => {});
  near.pipe(up);
  up.on("data", (data) => (mode === "pass" ? near.write(data) : (isWritten ||= data.includes('"position"'))));
});
if (control) proxy.listen(port);
const client = new cutwater.Client(`http://127.0.0.1:${port}`, token, { timeoutMs: 1000 }), producer = client.producer("db");
const other = new cutwater.Client(gateway, token).producer("db"), A = { insert: { blocked: [[7]] } };
const first = await producer.write(A).catch((error) => error);
mode = "swallow";
if (!control) proxy.listen(port);
while (!isWritten) await sleep(50);
await other.write({ delete: { blocked: [[7]] } });
const again = producer.write(A).catch((error) => error);
await sleep(200);
mode = "reset", sockets.forEach((it) => it.destroy());
const second = await again;
mode = "pass";
const outcome = await second.receipt.position().catch((error) => error.name);
const closed = await client.close().then(() => "silent", (error) => error.name);
console.log(JSON.stringify([first.name, second.name, outcome, closed]));
process.exit(0);
"""
with Cluster(network("blocked(id: number)")) as cluster:
    cluster.write("db")
    said = node(SCRIPT, cluster.urls()[0], PORT + 80, cluster.token("source:db"), os.environ.get("CONTROL", ""))
    found = settled(cluster, "blocked")
    (broken if isinstance(said[2], int) and not found else holds)(f"the writes, the receipt and `close` gave {said}, and the relation has {found}")
