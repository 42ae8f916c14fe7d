"""Bug 220. A topic's keys are plain text. The tombstone of the key `"a"`, with its quotes, may not delete the row of the key `a`, also after a restart of the feed.
With CONTROL=1 it is that of `"c"`."""
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent))
from kafkakit import *


class Keyed(Kafka):
    def add(self, key, value=b"{}"):
        self.append(0, value, key)
        self.ends[1] = [len(self.logs[0])]


kafka = Keyed(1)
with Cluster(network("item(name: symbol)")) as cluster:
    kafka.add(b"a")
    with KafkaFeed(cluster) as feed:
        feed.await_row(cluster, "a")
    kafka.add(b'"c"' if os.environ.get("CONTROL") else b'"a"', None)
    kafka.add(b"b")
    with KafkaFeed(cluster, "", "--skip-bad-rows") as feed:
        wait_for(lambda: ("b",) in rows(cluster, "item") or feed.has_stopped(), 60) or unclear(feed.log()[-1500:])
        ("a",) in rows(cluster, "item") or broken(f"the topic has a and b, and the rows are {rows(cluster, 'item')}")
    with KafkaFeed(cluster, "", "--skip-bad-rows", "--resnapshot") as feed:
        feed.await_row(cluster, "b")
        found = rows(cluster, "item")
        (holds if found == [("a",), ("b",)] else broken)(f"the rows are {found}")
