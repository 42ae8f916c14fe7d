# Bug 116: a Kafka partition that lost records and grew again was not noticed

**How it showed.** One partition was put back, and grew beyond the feed's offset. The feed kept the rows of the lost records, and skipped the first new ones.

**Cause.** The checkpoint had one witness for each topic, and that was in another partition. And only a feed that started looked at it, not one that had been cut off.

**Fix.** The checkpoint has a witness for each partition. The feed compares them when it starts, and when it has not been able to check the topics for 6 s.

**What it rests on.** A witness that has expired or been compacted away shows nothing. Beyond about 110 partitions the checkpoint has no room for all, and keeps the latest.
A loss within a shorter absence is left to librdkafka, which compares leader epochs.

**Cost.** About 25 bytes of the checkpoint for each partition, and a connection for each at those times.

**Tests.** `any_partition_that_has_lost_records_…` and `a_running_feed_that_was_cut_off_…` in `cli/tests/kafka.rs`.
