"""Bug 182, Python. A block replaces a relation, fails, and is repeated whole. The relation must keep its rows, or the retry be refused.
In `cursor` the rows are no iterator, and what fails is no call of a producer. In `wrapper` each attempt wraps the same iterator anew.
With CONTROL=1 the rows are a list. Run it in the repository's root."""
from itertools import islice

from feedkit import *

cutwater, ALL, once = python_client(), [[1], [2], [3], [4]], list if os.environ.get("CONTROL") else iter


class Cursor:
    """As that of psycopg up to 3.2: it is used up, and has no `__next__`."""

    def __init__(self):
        self.rows = once(ALL)

    def __iter__(self):
        yield from self.rows


def with_a_cursor(mode, cursor=Cursor()):
    proxy.mode = "pass"
    producer.write(clear=["cursor"], insert={"cursor": cursor})
    proxy.mode = mode
    client.latest_write("db", "loader")


def with_a_wrapper(mode, spent=once(ALL)):
    proxy.mode = mode
    producer.write(clear=["wrapper"], insert={"wrapper": islice(spent, 1000)})


with Cluster(network("cursor(id: number)", "wrapper(id: number)")) as cluster:
    cluster.write("db", insert={"cursor": ALL, "wrapper": ALL})
    proxy = Proxy(PORT + 80, cluster.urls()[0])
    client = cutwater.Client(proxy.url, cluster.token("source:db"), timeout=4)
    producer, said = client.producer("db", "loader"), {"cursor": [], "wrapper": []}
    for name, block in {"cursor": with_a_cursor, "wrapper": with_a_wrapper}.items():
        for mode in "drop", "pass":
            try:
                block(mode)
                said[name].append("confirmed")
            except (cutwater.Unavailable, TypeError) as error:
                said[name].append(type(error).__name__)
        said[name].append(settled(cluster, name))
    (holds if all(len(it[2]) == 4 for it in said.values()) else broken)(f"the block, its retry, and the rows: {said}")
