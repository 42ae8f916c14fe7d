"""A program keeps an allow list in a `Map` or a `dict`, and replaces a relation with it. Some unrelated call fails once. When the last entry is then revoked,
the replacement must be written. With CONTROL=1 no call fails. Run it in the repository's root."""
from feedkit import *

cutwater, CONTROL = python_client(), os.environ.get("CONTROL", "")
SCRIPT = """
const [gateway, token, control] = process.argv.slice(2), client = new cutwater.Client(gateway, token), producer = client.producer("db");
const allowed = new Map([["vm-1", 22]]), sync = () => producer.write({ clear: ["ts"], insert: { ts: allowed } }).then(() => "confirmed", String);
await sync();
if (!control) await client.producer("db").write({ insert: { no_such_relation: [[1]] } }).catch(() => {});
allowed.delete("vm-1");
console.log(JSON.stringify({ ts: [await sync(), await sync(), await sync()] }));
process.exit(0);
"""


def sync():
    try:
        producer.write(clear=["py"], insert={"py": allowed})
        return "confirmed"
    except TypeError as error:
        return repr(error)


with Cluster(network("py(vm: symbol, port: number)", "ts(vm: symbol, port: number)")) as cluster:
    client = cutwater.Client(cluster.urls(), cluster.token("source:db"))
    producer, allowed = client.producer("db"), {("vm-1", 22): "asked for by ann"}
    sync()
    with contextlib.suppress(cutwater.Refused):
        CONTROL or client.producer("db").write(insert={"no_such_relation": [[1]]})
    del allowed["vm-1", 22]
    said = {"py": [sync(), sync(), sync()]} | node(SCRIPT, cluster.urls()[0], cluster.token("source:db"), CONTROL)
    left = {name: settled(cluster, name) for name in said}
    (broken if any(left.values()) else holds)(f"the rows are {left}, after {said}")
