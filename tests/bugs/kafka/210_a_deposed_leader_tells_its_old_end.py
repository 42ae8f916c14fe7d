"""Bug 210. A cut has half of a Kafka transaction, if a broker has not heard that it no longer leads a partition, and tells the feed where that ends.
With CONTROL=1 it has heard."""
from kafkakit import *

kafka = Kafka(1, 2)
with Cluster(FILES) as cluster, KafkaFeed(cluster) as feed:
    kafka.transact(10, 11)
    kafka.ends = {1: [2, 2], 2: [2, 2]}
    feed.await_row(cluster, 11)
    # Broker 2 is cut off from the controller and the other brokers, but not from clients. It is fenced, and broker 1 takes its partition over.
    for broker in (1, 2) if os.environ.get("CONTROL") else (1,):
        kafka.leaders[broker], kafka.listed[broker] = [(1, 0), (1, 1)], (1,)
    time.sleep(4)
    kafka.transact(20, 21)
    kafka.ends[1] = [4, 4]
    found = wait_for(lambda: [id for id, in rows(cluster, "item") if id >= 20], 10)
    if found and len(found) == 1:
        broken(f"of the transaction [20, 21], a cut has {found}")
    kafka.leaders[2], kafka.listed = kafka.leaders[1], {1: (1, 2), 2: (1, 2)}
    feed.await_row(cluster, 21)
    holds("the transaction came whole")
