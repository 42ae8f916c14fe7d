# Bug 28: a cut held half of a Kafka transaction

**Found by.** The review of 0.2.0.

**How it showed.** A transaction wrote to two partitions, and one broker was slower. A cut had the first record without the second.

**Cause.** The feed committed whenever a poll was empty.

**Fix.** It commits only at a *boundary* (`feed/src/kafka/boundary.rs`). A record is delivered only after its transaction has ended, so the high watermarks that are looked up after that
are beyond all the rest of the transaction. The feed reads to them before it commits. If that brings more records, the same goes for those. This holds however late a partition gets its marker.

By that rule alone a busy topic would never be committed. But a transaction's marker takes an offset at which nothing is delivered. A record with no such gap between it and
those watermarks is of no transaction, and needs no waiting for. So load outside transactions holds nothing up, even among transactions.

A commit may now go in parts. A feed that finds its source held first reads to where the topics end, which is beyond every part.

**What was not taken.** Comparing last stable offsets with high watermarks needs all partitions to be still during both passes, transactions or not. librdkafka has no call for a broker's open
transactions, and does not give a record's producer. Headers that name a transaction's size would need every producer to change.

**Why it has to wait.** A cut has a prefix of each partition. If each transaction writes a record before the last one has written its last in that partition, then every prefix splits one of them.
So under transactions that always overlap, a feed either splits one or stands still. This one stands still and says why, unless it has `--split-transactions`.
It also waits where a boundary exists but cannot be seen: without producers' ids, the records of an open transaction look like those of a committed one whose marker is late.

A later attack on the fix went through aborts, late markers, compaction, restarts and held sources, and found no history that the rule splits. But the rule needs all the partitions,
and [one broker could hide a new one](bug-117-kafka-broker-with-stale-metadata.md).

**Cost.** Availability. In 4 s on the `FakeBroker`, with transactions of two records and a busy machine, the source got 560 of 580 records from one producer that never paused,
but only 18 of 622 from three such producers. The rest wait for a pause, and hold the source once they are 4 MiB. One partition without a leader now stops all. Each write takes one more
round trip to each leader, and a backlog of over 16 MiB arrives as one change. Up to 32 MiB of records are kept in memory. A bad record among transactions also keeps back those since the last boundary.

**Tests.** `no_cut_has_half_of_a_kafka_transaction`, `a_feed_says_that_it_waits_…` and `a_large_transaction_…` in `cli/tests/kafka.rs`. In `boundary.rs`, 2,000 random histories of two producers,
late markers and watermarks that are looked up one by one.
