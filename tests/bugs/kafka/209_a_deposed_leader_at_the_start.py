"""Bug 209. A Kafka feed that starts while a deposed leader still answers clients passes over committed records, for good. Each of its clients may
ask either broker first, so this takes some starts. With CONTROL=1 the broker has heard that it is deposed."""
from kafkakit import *

kafka, both = Kafka(2), f"bootstrap.servers=127.0.0.1:{PORT + 81},127.0.0.1:{PORT + 82}"
for id in range(8):
    kafka.append(0, b'{"id":%d}' % id)
kafka.ends = {1: [4], 2: [4]}
with Cluster(FILES) as cluster:
    began = time.time()
    while time.time() < began + 20:
        kafka.leaders, kafka.listed = {1: [(2, 0)], 2: [(2, 0)]}, {1: (1, 2), 2: (1, 2)}
        for broker in (1, 2) if os.environ.get("CONTROL") else (1,):
            kafka.leaders[broker], kafka.listed[broker] = [(1, 1)], (1,)
        kafka.ends[1] = [7]
        with KafkaFeed(cluster, both) as feed:
            wait_for(lambda: "snapshot is written" in feed.log() or feed.has_stopped(), 9)
        if "snapshot is written" not in feed.log():
            continue
        [offset], found = offsets(cluster), settled(cluster, "item")
        if offset != len(found):
            kafka.leaders[2], kafka.ends = kafka.leaders[1], {1: [8], 2: [8]}
            with KafkaFeed(cluster, both) as feed:
                feed.await_row(cluster, 7)
            broken(f"the offset was {offset} with the rows {found}; with Kafka whole again it is {offsets(cluster)} with {rows(cluster, 'item')}")
        # Without a checkpoint the next feed takes a snapshot too.
        seq = cluster.call("operator", "GET", "/v1/sources/db/producers/feed")[1]["seq"]
        cluster.write("db", producer="feed", seq=seq + 1, clear=["item"])
    kafka.leaders[2], kafka.ends = kafka.leaders[1], {1: [8], 2: [8]}
    with KafkaFeed(cluster, both) as feed:
        feed.await_row(cluster, 7)
    holds("every snapshot had all the records below its offset")
