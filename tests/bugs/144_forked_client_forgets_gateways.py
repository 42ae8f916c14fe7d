"""clients/python/README.md: "The client learns of the other gateways from the first", and "may be used after a fork". The gateway that was named has
gone, and the client has moved to another. A forked child must be served too. With CONTROL=1 the named gateway stays. Run it in the repository's root."""
import multiprocessing

from feedkit import *

cutwater = python_client()


def write(_):
    try:
        return client.producer("db").write(insert={"rule": [[2]]})
    except cutwater.Error as error:
        return repr(error)


with Cluster(network("rule(id: number)"), hosts=3) as cluster:
    cluster.write("db")
    client = cutwater.Client(cluster.nodes("gateway", 1)[0]["url"], cluster.token("source:db"), timeout=10)
    client.producer("db").write(insert={"rule": [[1]]})
    time.sleep(3)
    if not os.environ.get("CONTROL"):
        cluster.crash(1)
    isinstance(write(0), int) or unclear("the parent is not served")
    with multiprocessing.get_context("fork").Pool(1) as pool:
        [outcome] = pool.map(write, [0])
    holds("the child is served") if isinstance(outcome, int) else broken(f"the parent writes, and its child gets {outcome}")
