"""Bug 209, again. A feed that waits at its start for a follower that is behind must go on waiting while that broker is restarted. With CONTROL=1 it is not."""
from kafkakit import *


class Away(Kafka):
    is_away = False

    def answer(self, broker, kind, body):
        if self.is_away and broker == 2:
            raise ConnectionResetError
        return super().answer(broker, kind, body)


kafka = Away(1)
for id in range(6):
    kafka.append(0, b'{"id":%d}' % id)
kafka.ends = {1: [5], 2: [4]}
said = lambda feed: os.pread(feed.errors.fileno(), 1 << 20, 0)
with Cluster(FILES) as cluster:
    with KafkaFeed(cluster) as feed:
        feed.await_row(cluster, 4)
    with KafkaFeed(cluster, "client.rack=zone-2") as feed:
        wait_for(lambda: b"waiting for Kafka" in said(feed), 40) or unclear(feed.log())
        kafka.is_away = not os.environ.get("CONTROL")
        wait_for(feed.has_stopped, 25)
        kafka.is_away = False
        kafka.ends = {1: [6], 2: [6]}
        wait_for(lambda: (5,) in rows(cluster, "item") or feed.has_stopped(), 60)
        holds("it went on") if (5,) in rows(cluster, "item") else broken("the feed has stopped: " + feed.log()[-900:])
