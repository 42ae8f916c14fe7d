"""Bug 182, again. A block replaces a relation and then asks something of the same client, which fails. The block is repeated whole.
The relation must keep its rows, or the retry be refused. With CONTROL=1 the rows are a list. Run it in the repository's root."""
from feedkit import *

cutwater, ALL = python_client(), [[1], [2], [3], [4]]
with Cluster(network("deny(id: number)")) as cluster:
    proxy = Proxy(PORT + 80, cluster.urls()[0])
    client = cutwater.Client(proxy.url, cluster.token("source:db"), timeout=2)
    producer, given, said = client.producer("db", "loader"), ALL if os.environ.get("CONTROL") else (row for row in ALL), []
    for mode in "drop", "pass":
        proxy.mode = "pass"
        try:
            producer.write(clear=["deny"], insert={"deny": given})
            proxy.mode = mode
            client.latest_write("db", "loader")
            said.append("confirmed")
        except (cutwater.Unavailable, TypeError) as error:
            said.append(type(error).__name__)
    found = settled(cluster, "deny")
    (holds if len(found) == 4 else broken)(f"the block and its retry: {said}; the rows: {found}")
