# Bug 1373: a Kafka feed waits for a header that is gone

**Found by** the fix of [bug 1114](bug-1114-an-empty-fetch-passed-for-compaction.md), as its cost.

**How it showed.** A broker removed a partition's last batch just after the feed had read it. The feed of a source that was `alone` then waited for the next record.

**The cause.** If a backlog had any gap, the feed asked for the headers of all of it, and an empty answer shows nothing.

**The fix.** It no longer asks for those after a partition's last gap, once it has read to the horizon. No marker follows such records, so they are of no transaction.

**What is left.** The last batch may be a marker, or lie before one. Only the headers say which records that ends, and a broker that has removed them answers as one does whose tiered storage is slow.
To go on after some time would write several transactions as one at a slow broker, which is bug 1114. So the feed waits, and warns.

**The test.** `tests/system/feeds/test_a_kafka_feed_goes_on_though_the_last_batch_is_removed.py`.
