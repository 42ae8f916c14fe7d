"""A regression of db74e36e (bug 182). A Python block of very many `send`s, each with a built-in iterator, is repeated whole after an outage.
The relation must keep its rows, or the retry be refused before it writes. With CONTROL=1 the block has 5,000. Run it in the repository's root."""
from feedkit import *

cutwater, COUNT = python_client(), 5_000 if os.environ.get("CONTROL") else 20_000
with Cluster(network("deny(id: number)")) as cluster:
    proxy = Proxy(PORT + 80, cluster.urls()[0])
    client = cutwater.Client(proxy.url, cluster.token("source:db"), timeout=2)
    producer, chunks, said = client.producer("db"), [zip([id]) for id in range(COUNT)], []
    for mode in "drop", "pass":
        proxy.mode = mode
        try:
            for number, chunk in enumerate(chunks):
                producer.send(clear=[] if number else ["deny"], insert={"deny": chunk})
            producer.flush()
        except (cutwater.Unavailable, TypeError) as error:
            said.append(f"{type(error).__name__} at {number}")
    wait_for(lambda: (client.latest_write("db", producer.name) or 0) and client.latest_write("db", producer.name).seq == producer.seq, 60)
    found = settled(cluster, "deny")
    (holds if len(found) == COUNT else broken)(f"the block and its retry: {said}; {len(found)} of {COUNT} rows are left")
