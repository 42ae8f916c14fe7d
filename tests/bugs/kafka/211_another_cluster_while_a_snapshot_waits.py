"""Bug 211, again. A feed that has decided on a snapshot, and then has to wait for the brokers, must check again what it finds.
Here that is another Kafka cluster, whose records must not replace the source's."""
from kafkakit import *


class Fickle(Kafka):
    """It gives its topic no id, and tells no offsets from when the feed has decided on a snapshot until it is another cluster."""
    name, feed = b"cluster", None

    def metadata(self, broker):
        return super().metadata(broker).replace(b"0123456789abcdef", bytes(16)).replace(b"cluster", self.name)

    def answer(self, broker, kind, body):
        if kind == LIST_OFFSETS and self.name == b"cluster" and self.feed and b"taking a snapshot" in said(self.feed):
            raise ConnectionResetError
        return super().answer(broker, kind, body)

    def replace(self, id):
        self.append(0, b'{"id":%d}' % id)
        self.logs[0] = [pack("q", 0) + self.logs[0][-1][8:]]


said = lambda feed: os.pread(feed.errors.fileno(), 1 << 20, 0)
kafka = Fickle(1)
kafka.replace(1)
kafka.ends[1] = [1]
with Cluster(FILES) as cluster, KafkaFeed(cluster) as feed:
    feed.await_row(cluster, 1)
    kafka.feed = feed
    kafka.replace(2)
    wait_for(lambda: b"waiting for Kafka" in said(feed).partition(b"taking a snapshot")[2], 90) or unclear("it has not waited: " + feed.log()[-1500:])
    kafka.name = b"another"
    wait_for(lambda: feed.has_stopped() or rows(cluster, "item") != [(1,)], 90)
    holds("it stops") if "another Kafka cluster" in feed.log() else broken(f"the rows are {rows(cluster, 'item')}: " + feed.log()[-500:])
