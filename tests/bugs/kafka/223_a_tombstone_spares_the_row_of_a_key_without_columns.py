"""Bug 223. A relation's key has no columns. Its topic has the keys v1 and v2, and v1 then gets a tombstone. The topic still has v2, so its row must stay, or the feed stop.
With CONTROL=1 there is no tombstone."""
from kafkakit import *


def add(key, value):
    kafka.append(0, value, key)
    kafka.ends[1] = [len(kafka.logs[0])]


kafka = Kafka(1)
with Cluster({"network.toml": '[sources.db]\nschema = "db.dl"\nkeys.item = []\n', "db.dl": ".decl item(mode: symbol)"}) as cluster, KafkaFeed(cluster) as feed:
    for key, mode in (b"v1", b"open"), (b"v2", b"closed"):
        add(key, b'{"mode":"%b"}' % mode)
        feed.await_row(cluster, mode.decode())
    os.environ.get("CONTROL") or add(b"v1", None)
    wait_for(lambda: offsets(cluster) == kafka.ends[1] or feed.has_stopped(), 60) or unclear(feed.log()[-1500:])
    (holds if (found := settled(cluster, "item")) else broken)(f"the rows are {found}, and the feed said {feed.log()[-200:]}")
