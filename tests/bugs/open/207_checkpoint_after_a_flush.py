"""Bug 207. Two writes meet an outage, with the checkpoints "a" and "b", and `flush` then says that both are written. A third, with "a" again, is
confirmed, so that must be the checkpoint. With CONTROL=1 the caller hears it from the second's receipt. Run it in the repository's root."""
from feedkit import *

cutwater = python_client()
with Cluster(network("rule(id: number)")) as cluster:
    cluster.write("db")
    proxy = Proxy(PORT + 80, cluster.urls()[0])
    client = cutwater.Client(proxy.url, cluster.token("source:db"), timeout=3)
    producer, receipts = client.producer("db", "importer"), []
    producer.write(checkpoint="start")
    proxy.mode = "drop"
    for checkpoint in "ab":
        try:
            producer.write(checkpoint=checkpoint)
        except cutwater.Unavailable as outage:
            receipts.append(outage.receipt)
    proxy.mode = "pass"
    wait_for(receipts[1].done, 30) or unclear("the first two were not written")
    receipts[1].result() if os.environ.get("CONTROL") else producer.flush()
    position = producer.write(checkpoint="a")
    kept = client.latest_write("db", "importer").checkpoint
    (holds if kept == "a" else broken)(f"the last write, with 'a', was confirmed at {position}, and the checkpoint is {kept!r}")
