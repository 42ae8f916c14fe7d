# Bug 342: the Kafka feed ignored `alone`

**Found by** an independent test of the clients and connectors.

**How it showed.** One record opened a port and the next closed it. The source was `alone`, and no diff had the open port.

**The cause.** The feed committed once for each batch that it had polled.

**The fix.** To such a source it commits after each record that ends at a boundary.
A record is known to be plain only once all up to the topic's end has been seen without a gap, and the feed holds only 16 MiB. So a longer backlog was one write. A second consumer now looks for gaps up to that end, and keeps nothing. That costs a second reading of the backlog. A test of that fix found that an outage of the brokers passed for a gap, so the feed now waits.

**What is open.** Kafka transactions that are read together still become one write. Plain records go with them, but for those behind the last marker in a feed of one partition that is not compacted. A gap after some records is no boundary: with two producers, `A B marker-of-A B` would be split within B. Telling them apart needs each batch's producer id, which librdkafka does not give. With several partitions even that does not say which records belong together.

**The test.** `tests/system/feeds/test_a_kafka_feed_writes_each_transaction_alone.py`, whose case of transactions is expected to fail. That of a plain backlog failed before the look ahead, and passes with it.
