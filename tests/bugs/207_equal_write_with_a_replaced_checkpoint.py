"""A `write` that equals one which met an outage is confirmed and dropped, though a later write has replaced its checkpoint.
With CONTROL=1 there is no outage. Run it in the repository's root."""
from feedkit import *

cutwater = python_client()
with Cluster(network("rule(id: number)")) as cluster:
    proxy = Proxy(PORT + 80, cluster.urls()[0])
    client = cutwater.Client(proxy.url, cluster.token("source:db"), timeout=2)
    producer = client.producer("db", "importer")
    proxy.mode = "pass" if os.environ.get("CONTROL") else "drop"
    with contextlib.suppress(cutwater.Unavailable):
        producer.write(checkpoint="importing")
    proxy.mode = "pass"
    time.sleep(1)
    positions = [producer.write(insert={"rule": [[1]]}, checkpoint="done"), producer.write(checkpoint="importing")]
    producer.flush()
    kept = client.latest_write("db", "importer").checkpoint
    (holds if kept == "importing" else broken)(f"the last two writes were confirmed at {positions}, the last with 'importing', and the checkpoint is {kept!r}")
