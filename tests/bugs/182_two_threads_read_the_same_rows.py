"""Python: two threads write the same rows at once, from an iterable that can be read any number of times. Nothing has failed, so neither may be refused.
With CONTROL=1 one comes after the other. Run it in the repository's root."""
from concurrent.futures import ThreadPoolExecutor

from feedkit import *

cutwater = python_client()


class Table:
    """Each reading is a new query."""

    def __iter__(self):
        for page in range(3):
            yield [page]
            time.sleep(0.1)


def outcome(relation, rows):
    try:
        client.producer("db").write(clear=[relation], insert={relation: rows})
        return "confirmed"
    except TypeError as error:
        return repr(error)


with Cluster(network("a(id: number)", "b(id: number)")) as cluster, ThreadPoolExecutor(1 if os.environ.get("CONTROL") else 2) as threads:
    client = cutwater.Client(cluster.urls(), cluster.token("source:db"))
    shared = {"a class": Table(), "a dict": dict.fromkeys((n,) for n in range(300_000))}
    said = {name: list(threads.map(outcome, "ab", [rows, rows])) for name, rows in shared.items()}
    (holds if all(it == ["confirmed"] * 2 for it in said.values()) else broken)(said)
