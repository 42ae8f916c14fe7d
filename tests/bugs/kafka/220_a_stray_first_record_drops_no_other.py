"""Bug 220. A topic's keys are JSON, but it begins with one record that does not fit: somebody has tried it with the key `test` and the value `hello`.
With --skip-bad-rows that record is left out, and all others are rows. If the feed stops, it is run as its error advises.
With CONTROL=1 the bad record's key is JSON too."""
from kafkakit import *

kafka = Kafka(1)
kafka.append(0, b"hello", b'{"name":"test"}' if os.environ.get("CONTROL") else b"test")
for name in b"a", b"b", b"c":
    kafka.append(0, b"{}", b'{"name":"%b"}' % name)
kafka.ends[1] = [4]
with Cluster(network("item(name: symbol)")) as cluster:
    is_written = lambda: "the snapshot is written" in feed.log()
    for flags in ["--skip-bad-rows"], ["--skip-bad-rows", "--resnapshot"]:
        with KafkaFeed(cluster, "", *flags) as feed:
            wait_for(lambda: is_written() or feed.has_stopped(), 90) or unclear(feed.log()[-1500:])
            if is_written():
                found = settled(cluster, "item")
                (holds if found == [("a",), ("b",), ("c",)] else broken)(f"with {flags} the rows are {found}")
    broken("the feed does not go on")
