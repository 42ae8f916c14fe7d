# Bug 1114: an empty fetch passed for compaction

**Found by** an independent test of the clients and connectors.

**How it showed.** A broker answered one fetch of headers without records. Three transactions became one write to a source that was `alone`.

**The cause.** The feed took that answer to say that all up to the high watermark had been removed. A broker also gives it when a read from tiered storage is slow.

**The fix.** Only a later batch shows that offsets are missing. After an empty answer the feed asks again.

**The cost.** If a broker removes the last batch of a partition, header and all, just after the feed has read it, the feed may [wait for the next record](bug-1373-a-kafka-feed-waits-for-a-header-that-is-gone.md).

**The test.** `tests/system/feeds/test_an_empty_fetch_skips_no_state_of_a_kafka_source.py`.
