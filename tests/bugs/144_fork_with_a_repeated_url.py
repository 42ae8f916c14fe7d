"""clients/python/README.md: "A client may be used after a fork". A list of gateways names one twice, as one that is made from the hosts' settings may.
The child must be served as its parent is. With CONTROL=1 each is named once. Run it in the repository's root."""
import multiprocessing

from feedkit import *

cutwater = python_client()


def write(_):
    try:
        return client.producer("db").write(insert={"rule": [[2]]})
    except Exception as error:
        return repr(error)


with Cluster(network("rule(id: number)")) as cluster:
    cluster.write("db")
    client = cutwater.Client(cluster.urls() * (1 if os.environ.get("CONTROL") else 3), cluster.token("source:db"), timeout=10)
    isinstance(write(0), int) or unclear("the parent is not served")
    time.sleep(3)
    with multiprocessing.get_context("fork").Pool(1) as pool:
        outcomes = pool.map(write, [0, 1])
    holds("the child is served") if all(isinstance(it, int) for it in outcomes) else broken(f"the parent writes, and its child gets {outcomes}")
