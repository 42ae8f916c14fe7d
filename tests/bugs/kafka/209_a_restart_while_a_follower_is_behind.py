"""Bug 209, again. feeds.md: a Kafka feed that "reads from a follower that is behind … waits until that broker has caught up". One that is
started again meanwhile, here in the follower's zone, must wait too. All brokers answer at once. With CONTROL=1 the follower is not behind."""
from kafkakit import *

kafka = Kafka(1)
for id in range(6):
    kafka.append(0, b'{"id":%d}' % id)
kafka.ends = {1: [5], 2: [5 if os.environ.get("CONTROL") else 4]}
with Cluster(FILES) as cluster:
    with KafkaFeed(cluster) as feed:
        feed.await_row(cluster, 4)
    with KafkaFeed(cluster, "client.rack=zone-2") as feed:
        wait_for(feed.has_stopped, 15)
        kafka.ends = {1: [6], 2: [6]}
        wait_for(lambda: (5,) in rows(cluster, "item") or feed.has_stopped(), 60)
        holds("it went on") if (5,) in rows(cluster, "item") else broken("the feed has stopped: " + feed.log().splitlines()[-1])
