"""Bug 183, TypeScript. Rows by relation in an instance of a class, whose members are getters. They must be written, or be refused.
With CONTROL=1 they are fields. Run it in the repository's root."""
from feedkit import *

SCRIPT = """
const [gateway, token, control] = process.argv.slice(2), client = new cutwater.Client(gateway, token), producer = client.producer("db");
class Inventory {
  #ids = [1, 2];
  get rule() { return this.#ids.map((id) => [id]); }
}
const inventory = control ? new (class { rule = [[1], [2]]; })() : new Inventory();
console.log(JSON.stringify(await producer.write({ clear: ["rule"], insert: inventory }).catch((error) => error.name)));
await client.close();
"""
with Cluster(network("rule(id: number)")) as cluster:
    cluster.write("db", insert={"rule": [[1]]})
    said = node(SCRIPT, cluster.urls()[0], cluster.token("source:db"), os.environ.get("CONTROL", ""))
    (holds if (found := settled(cluster, "rule")) else broken)(f"the write gave {said}, and the relation has {found}")
