"""Bug 209. A Kafka feed that reads from a follower (`client.rack`) takes that replica's end for the partition's, and passes over committed records.
A follower learns a high watermark one round after its leader. With CONTROL=1 it is not late."""
from kafkakit import *

kafka, rack = Kafka(1), "client.rack=zone-2"
for id in range(8):
    kafka.append(0, b'{"id":%d}' % id)
with Cluster(FILES) as cluster:
    with KafkaFeed(cluster, rack) as feed:
        kafka.ends = {1: [2], 2: [2]}
        feed.await_row(cluster, 1)
        # The follower has 7 records, and has been told that 4 are committed, when its link to the leader stalls for some seconds.
        kafka.ends = {1: [7], 2: [7 if os.environ.get("CONTROL") else 4]}
        wait_for(lambda: offsets(cluster) == [7], 12)
    during = offsets(cluster), settled(cluster, "item")
    kafka.ends = {1: [8], 2: [8]}
    with KafkaFeed(cluster, rack) as feed:
        feed.await_row(cluster, 7)
    after = offsets(cluster), settled(cluster, "item")
    is_exact = all(len(found) == offset for [offset], found in (during, after))
    (holds if is_exact else broken)(f"the checkpoint's offsets and the rows: {during} during the stall, and {after} after it and a restart of the feed")
