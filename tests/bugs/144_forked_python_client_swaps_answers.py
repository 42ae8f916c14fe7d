"""A Python client is used once, and its process then forks, as under `multiprocessing` or a preloading web server. Each child must get the answer of
the query that it names, and a write that is confirmed must be in the log. With CONTROL=1 each child makes its own client. Run it in the repository's root."""
import multiprocessing

from feedkit import *

cutwater = python_client()


def read(number):
    own = cutwater.Client(cluster.urls(), cluster.token("operator")) if os.environ.get("CONTROL") else reader
    barrier.wait()
    return [(number, *row) for _ in range(20) for row in own.answer(f"q{number}").rows if row != (number,)]


def block(_):
    own = cutwater.Client(cluster.urls(), cluster.token("source:db")).producer("db") if os.environ.get("CONTROL") else producer
    return own.write(insert={"rule": [[7]]})


def in_children(function, count):
    with multiprocessing.get_context("fork").Pool(count) as pool:
        return pool.map(function, range(count), 1)


with Cluster(network("rule(id: number)")) as cluster:
    position = cluster.write("db", insert={"rule": [[0], [1]]})
    for number in (0, 1):
        cluster.call("operator", "PUT", f"/v1/queries/q{number}", f".decl o(id: number)\n.output o\no(id) :- rule(id), id = {number}.")
    reader, barrier, swapped = cutwater.Client(cluster.urls(), cluster.token("operator")), multiprocessing.Barrier(2), []
    for _ in range(10):
        reader.answer("q0", at_least={"db": position})
        if swapped := sum(in_children(read, 2), []):
            break
    producer = cutwater.Client(cluster.urls(), cluster.token("source:db")).producer("db")
    first = in_children(block, 1)
    cluster.write("db", delete={"rule": [[7]]})
    second = in_children(block, 1)
    faults = [f"(query, row) that were mixed up: {swapped[:4]}"] * bool(swapped)
    faults += [f"a second worker's insert was confirmed at {second}, as the first's {first}, and is not written"] * ((7,) not in settled(cluster, "rule"))
    broken("; ".join(faults)) if faults else holds("each has its own")
