"""Bug 182, again. A replacement of a relation fails, and is made again with the very same arguments. It must have all its rows, or be refused.
With CONTROL=1 the rows can be read anew. Run it in the repository's root."""
from feedkit import *

cutwater, CONTROL, ALL = python_client(), os.environ.get("CONTROL", ""), [[1], [2], [3], [4]]
SCRIPT = """
import net from "node:net";
const [gateway, token, control, port] = process.argv.slice(2), said = {};
const outcome = (call) => call().then(() => "confirmed", (error) => error.name);
let isDown = true;
function* read(mayFail) { if (mayFail && isDown) { isDown = false; throw new Error("the database has a hiccup"); } yield* [[1], [2], [3], [4]]; }
const cursor = (mayFail, once = read(mayFail)) => ({ *[Symbol.iterator]() { yield* control ? read(mayFail) : once; } });

const direct = new cutwater.Client(gateway, token).producer("db"), first = { clear: ["ts_first_row"], insert: { ts_first_row: cursor(true) } };
said.ts_first_row = [await outcome(() => direct.write(first)), await outcome(() => direct.write(first))];

// Nothing listens on this port until the first call has failed.
const producer = new cutwater.Client(`http://127.0.0.1:${port}`, token, { timeoutMs: 500 }).producer("db");
const sent = { clear: ["ts_send"], insert: { ts_send: cursor(false) } }, send = async () => (await producer.send(sent)).position();
said.ts_send = [await outcome(send)];
const proxy = net.createServer((near) => near.pipe(net.connect(new URL(gateway).port, "127.0.0.1")).pipe(near));
await new Promise((listening) => proxy.listen(port, "127.0.0.1", listening));
said.ts_send.push(await outcome(send));
await outcome(() => producer.flush());
console.log(JSON.stringify(said));
process.exit(0);
"""


class Progress:
    """As `tqdm(rows)`: it has no `__next__`, and is good for as many readings as what it wraps."""

    def __init__(self, rows):
        self.rows = rows

    def __iter__(self):
        yield from self.rows() if CONTROL else self.rows


def fetch(failures=[TimeoutError("the database has a hiccup")]):
    if failures:
        raise failures.pop()
    yield from ALL


def outcome(call):
    try:
        call()
        return "confirmed"
    except (cutwater.Unavailable, TimeoutError, TypeError) as error:
        return type(error).__name__


names = ["py_written", "py_many", "py_first_row", "ts_first_row", "ts_send"]
with Cluster(network(*(f"{name}(id: number)" for name in [*names, "other"]))) as cluster:
    cluster.write("db", insert={name: ALL for name in names})
    proxy, once = Proxy(PORT + 80, cluster.urls()[0]), list if CONTROL else iter
    client = cutwater.Client(proxy.url, cluster.token("source:db"), timeout=2)
    written, many, later = once(ALL), once(ALL), [once([[n]]) for n in range(1100)]
    progress = Progress(fetch if CONTROL else fetch())

    def two_sends(mode):
        """The outage begins when the first is written."""
        with client.producer("db") as producer:
            producer.send(clear=["py_written"], insert={"py_written": written}).result()
            proxy.mode = mode
            producer.send(insert={"other": ALL})

    def many_sends(mode):
        proxy.mode = mode
        with client.producer("db") as producer:
            producer.send(clear=["py_many"], insert={"py_many": many})
            for each in later:
                producer.send(insert={"other": each})

    def first_row(_):
        client.producer("db").write(clear=["py_first_row"], insert={"py_first_row": progress})

    said = {}
    for name, call in {"py_written": two_sends, "py_many": many_sends, "py_first_row": first_row}.items():
        said[name] = [outcome(lambda: call("drop"))]
        proxy.mode = "pass"
        time.sleep(3)
        said[name].append(outcome(lambda: call("pass")))
    client.close()
    said |= node(SCRIPT, cluster.urls()[0], cluster.token("source:db"), CONTROL, PORT + 81)
    for name in names:
        said[name].append(settled(cluster, name))
    (holds if all(len(it[2]) == 4 for it in said.values()) else broken)(f"the call, its retry, and the rows: {said}")
