"""Bug 182. A replacement of a relation fails, and is made again with the very same arguments. It must have all its rows, or be refused.
With CONTROL=1 the rows can be read anew. Run it in the repository's root."""
from feedkit import *

cutwater, CONTROL, ALL = python_client(), os.environ.get("CONTROL", ""), [[1], [2], [3], [4]]
SCRIPT = """
const [gateway, token, control] = process.argv.slice(2), producer = new cutwater.Client(gateway, token).producer("db");
let isDown = true;
function* read() { yield [1]; yield [2]; if (isDown) { isDown = false; throw new Error("the database has a hiccup"); } yield [3]; yield [4]; }
const once = read(), cursor = { *[Symbol.iterator]() { yield* control ? read() : once; } };
const write = () => producer.write({ clear: ["ts_broken_off"], insert: { ts_broken_off: cursor } }).catch((error) => error.name);
console.log(JSON.stringify([await write(), await write()]));
process.exit(0);
"""


class Cursor:
    """Has no `__next__`, as that of psycopg up to 3.2. One of its fetches fails."""

    def __init__(self):
        self.rows, self.is_down = iter(ALL), True

    def __iter__(self):
        for row in ALL if CONTROL else self.rows:
            yield row
            if row == [2] and self.is_down:
                self.is_down = False
                raise TimeoutError("the database has a hiccup")


def outcome(call):
    try:
        return call()
    except (cutwater.Unavailable, TimeoutError, TypeError) as error:
        return type(error).__name__


names = ["py_send", "py_block", "py_broken_off", "ts_broken_off"]
with Cluster(network(*(f"{name}(id: number)" for name in names))) as cluster:
    cluster.write("db", insert={name: ALL for name in names})
    client = cutwater.Client(cluster.urls(), cluster.token("source:db"), timeout=1)
    producer, once = client.producer("db"), list if CONTROL else iter
    given = {"py_send": once(ALL), "py_block": once(ALL), "py_broken_off": Cursor()}
    replacing = lambda name: dict(clear=[name], insert={name: given[name]})

    def block():
        with client.producer("db") as it:
            it.send(**replacing("py_block"))
        return "flushed"

    calls = {"py_send": lambda: producer.send(**replacing("py_send")).result(), "py_block": block, "py_broken_off": lambda: producer.write(**replacing("py_broken_off"))}
    cluster.stop()
    said = {name: [outcome(call)] for name, call in calls.items()}
    cluster.start()
    time.sleep(3)
    for name, call in calls.items():
        said[name].append(outcome(call))
    said["ts_broken_off"] = node(SCRIPT, cluster.urls()[0], cluster.token("source:db"), CONTROL)
    for name in names:
        said[name].append(settled(cluster, name))
    (holds if all(len(it[2]) == 4 for it in said.values()) else broken)(f"the call, its retry, and the rows: {said}")
