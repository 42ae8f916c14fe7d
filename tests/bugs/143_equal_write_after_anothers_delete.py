"""clients/python/README.md: if the outage outlasts an equal `write`, its receipt and `flush` "raise `Ambiguous` unless the first still stood".
An insert is written, and its answer is lost. Another producer deletes the row. The row is inserted again, while the first producer is still cut off.
That may not be confirmed and dropped. With CONTROL=1 the outage ends before the second insert. Run it in the repository's root."""
from feedkit import *

cutwater = python_client()
with Cluster(network("blocked(id: number)")) as cluster:
    cluster.write("db")
    proxy = Proxy(PORT + 80, cluster.urls()[0])
    client = cutwater.Client(proxy.url, cluster.token("source:db"), timeout=1)
    producer = client.producer("db")

    def insert():
        try:
            return producer.write(insert={"blocked": [[7]]})
        except cutwater.Unavailable as outage:
            return outage.receipt

    proxy.mode = "mute"
    insert()
    proxy.mode = "drop"
    settled(cluster, "blocked") == [(7,)] or unclear("the first was not written")
    deleted = cluster.write("db", delete={"blocked": [[7]]})
    proxy.mode = "pass" if os.environ.get("CONTROL") else "drop"
    try:
        second = insert()
        proxy.mode = "pass"
        position = second if isinstance(second, int) else second.result()
        client.close()
    except cutwater.Ambiguous:
        holds("it is Ambiguous")
    found = settled(cluster, "blocked")
    holds("written") if found else broken(f"an insert that was called after the delete at {deleted} is confirmed at {position}; `close` is silent; the row is absent")
