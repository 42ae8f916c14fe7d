"""clients/python/README.md: after `Unavailable`, "an equal `write` in place of that" is its retry. The rows are an iterable (`Rows`), here a database's cursor, and the very
same arguments are given again. That may not empty the relation. With CONTROL=1 the rows are a list. Run it in the repository's root."""
from feedkit import *

cutwater = python_client()
with Cluster(network("rule(id: number)")) as cluster:
    client = cutwater.Client(cluster.urls(), cluster.token("source:db"), timeout=1)
    producer, given = client.producer("db"), (list if os.environ.get("CONTROL") else iter)([[1], [2]])
    cluster.stop()
    with contextlib.suppress(cutwater.Unavailable):
        producer.write(clear=["rule"], insert={"rule": given})
    cluster.start()
    time.sleep(2)
    with contextlib.suppress(TypeError):
        producer.write(clear=["rule"], insert={"rule": given})
    producer.flush()
    (holds if (found := settled(cluster, "rule")) else broken)(f"the relation has {found}")
