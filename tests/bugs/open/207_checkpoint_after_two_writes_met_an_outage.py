"""Bug 207. Two writes meet an outage, with the checkpoints "a" and "b". A third, with "a" again, is confirmed, so that must be the checkpoint.
With CONTROL=1 there is no outage. Run it in the repository's root."""
from feedkit import *

cutwater = python_client()
with Cluster(network("rule(id: number)")) as cluster:
    cluster.write("db")
    proxy = Proxy(PORT + 80, cluster.urls()[0])
    client = cutwater.Client(proxy.url, cluster.token("source:db"), timeout=3)
    producer = client.producer("db", "importer")
    producer.write(checkpoint="start")
    proxy.mode = "pass" if os.environ.get("CONTROL") else "drop"
    for checkpoint in "ab":
        with contextlib.suppress(cutwater.Unavailable):
            producer.write(checkpoint=checkpoint)
    proxy.mode = "pass"
    kept = lambda: cluster.call("source:db", "GET", "/v1/sources/db/producers/importer")[1]["checkpoint"]
    wait_for(lambda: kept() == "b", 30) or unclear("the first two were not written")
    position = producer.write(checkpoint="a")
    (holds if kept() == "a" else broken)(f"the last write, with 'a', was confirmed at {position}, and the checkpoint is {kept()!r}")
