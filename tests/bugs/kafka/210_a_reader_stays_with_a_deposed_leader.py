"""Bug 210. A broker has not heard that it no longer leads a partition, and the feed reads from it. A transaction at the new leader must come within 20 s.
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
    wait_for(lambda: (21,) in rows(cluster, "item"), 20) or broken("the feed stays with the deposed leader")
    holds("the transaction has come")
