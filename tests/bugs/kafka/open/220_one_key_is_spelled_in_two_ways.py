"""Bug 220. Two keys are the same JSON, but for a space. To Kafka the second's tombstone leaves the first, and a snapshot after compaction has its row, so the feed must keep it or stop.
With CONTROL=1 the tombstone is for another id."""
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent))
from kafkakit import *

kafka = Kafka(1)
for key, value in (b'{"id":1}', b"{}"), (b'{"id": 3}' if os.environ.get("CONTROL") else b'{"id": 1}', None), (b'{"id":2}', b"{}"):
    kafka.append(0, value, key)
kafka.ends[1] = [3]
with Cluster(network("item(id: number)")) as cluster, KafkaFeed(cluster) as feed:
    wait_for(lambda: rows(cluster, "item") or feed.has_stopped(), 60) or unclear(feed.log()[-1500:])
    found = rows(cluster, "item")
    (broken if found == [(2,)] else holds)(f"the rows are {found}")
