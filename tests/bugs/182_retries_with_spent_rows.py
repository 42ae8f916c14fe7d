"""Bug 182, Python. A `write(clear=…, insert=ITERATOR)` fails, and is called again with the very same arguments. That may not empty the relation.
With CONTROL=1 the rows are a list. Run it in the repository's root."""
from feedkit import *

cutwater = python_client()
once = list if os.environ.get("CONTROL") else iter


class Cursor:
    """As that of psycopg up to 3.2, or `tqdm(generator)`: it is used up, and has no `__next__`."""

    def __init__(self, rows):
        self.rows = once(rows)

    def __iter__(self):
        yield from self.rows


def token():
    if issuer_is_down:
        raise ConnectionError("the token's issuer is down")
    return cluster.token("source:db")


names, issuer_is_down = ["oneliner", "cursor", "issuer"], False
with Cluster(network(*(f"{name}(id: number)" for name in names))) as cluster:
    client = cutwater.Client(cluster.urls(), token, timeout=1)
    producer, given = client.producer("db"), {"oneliner": once([[1], [2]]), "cursor": Cursor([[1], [2]]), "issuer": once([[1], [2]])}

    def write(name):
        try:  # The first is as in the README's table.
            return (client.producer("db") if name == "oneliner" else producer).write(clear=[name], insert={name: given[name]})
        except (cutwater.Unavailable, ConnectionError, TypeError) as error:
            return type(error).__name__

    cluster.stop()
    said = {name: [write(name)] for name in names[:2]}
    cluster.start()
    wait_for(lambda: rows(cluster, "oneliner") and rows(cluster, "cursor"), 30) or unclear("they were not written")
    issuer_is_down = True
    said["issuer"] = [write("issuer")]
    issuer_is_down = False
    for name in names:
        said[name].append(write(name))
        producer.flush()
        said[name].append(settled(cluster, name))
    (holds if all(it[2] for it in said.values()) else broken)(f"the call, its retry, and the rows: {said}")
