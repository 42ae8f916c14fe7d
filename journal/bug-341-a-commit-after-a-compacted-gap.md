# Bug 341: a Kafka source had a state that its topic never had

**Found by** an independent test of the clients and connectors.

**How it showed.** A feed resumed at a record that compaction had removed. It committed the next megabyte, without the later record that had replaced it, and a false alarm was sent.

**The cause.** A batch waited for its horizon only if a gap came *after* one of its records, as a transaction's marker does.

**The fix.** Any gap in a compacted topic makes it wait.

**With `--split-transactions`** it at first waited for no horizon. A consumer cannot tell a marker's gap from compaction's, and to wait at each would stall the feed behind overlapping transactions, which is what the flag is to avoid.
Now it waits unless the gap lies beyond an end that it has seen within 15 s. That is how long Kafka's cleaner sleeps by default. So a feed that is further behind writes nothing until it has caught up.
A first form waited for the high watermarks, and so behind an open transaction, which an existing test caught. The last stable offsets are enough, as compaction looks no further.

**What is open.** With that flag, a record that is compacted within 15 s of being written. Only the headers of Kafka's batches could tell, and librdkafka does not give them.

**The test.** `tests/system/feeds/test_a_kafka_source_is_a_prefix_of_a_compacted_topic.py`. Its case of a record that is compacted away at once shows what is open, and is expected to fail.
