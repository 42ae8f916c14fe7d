# Bug 116: a Kafka partition that lost records and grew again was not noticed

**Found by.** The developers who mended the feeds, or attacked those fixes. Which of them was not recorded.

**How it showed.** One partition was put back, and grew beyond the feed's offset. The feed kept the rows of the lost records, and skipped the first new ones.

**Cause.** The checkpoint had one witness for each topic, and that was in another partition. And only a feed that started looked at it, not one that had been cut off.

**Fix.** The checkpoint has a witness for each partition. The feed compares them when it starts, and when it has not been able to check the topics for 6 s.

**What it rests on.** A witness that has expired or been compacted away shows nothing. Beyond about 110 partitions the checkpoint has no room for all, and keeps the latest.
A loss within a shorter absence is left to librdkafka, which compares leader epochs.

**Cost.** About 25 bytes of the checkpoint for each partition, and a connection for each at those times.

**Tests.** `any_partition_that_has_lost_records_…` and `a_running_feed_that_was_cut_off_…` in `cli/tests/kafka.rs`.

**A later attack on the fix** found that beyond about 110 partitions the bug was as before, in those that had been quiet for longest. Where room is short the witnesses are now packed, each as its distance from the
next offset and 16 bits of its checksum, and if need be the offsets too. So every partition of a topic has one, though it takes one in 65,536 other records for its own. Feeds of earlier versions cannot read packed offsets,
and stop. Only if that does not fit either, as with very many topics, are witnesses left out. The test is `every_partition_keeps_its_witness_…` in `feed/src/kafka/checkpoint.rs`.
