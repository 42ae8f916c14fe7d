"""clients/python/README.md: an equal `write` that the outage outlasts raises `Ambiguous` "unless the first still stood". The cluster is stopped, so the first is not even
written before the second is called. It is written later. Only long after both does another producer delete the row. Nothing is ambiguous, and `close` must be silent.
With CONTROL=1 the write is not repeated. Run it in the repository's root."""
from feedkit import *

cutwater = python_client()
with Cluster(network("blocked(id: number)")) as cluster:
    client = cutwater.Client(cluster.urls(), cluster.token("source:db"), timeout=1)
    producer = client.producer("db")
    cluster.stop()
    for _ in range(1 if os.environ.get("CONTROL") else 2):
        with contextlib.suppress(cutwater.Unavailable):
            producer.write(insert={"blocked": [[7]]})
    cluster.start()
    wait_for(lambda: rows(cluster, "blocked") == [(7,)], 30) or unclear("it was not written")
    producer.write(insert={"blocked": [[8]]})
    cluster.write("db", delete={"blocked": [[7]]})
    try:
        client.close()
    except cutwater.Ambiguous as error:
        broken(f"`close` raises {error!r}")
    holds("`close` is silent")
