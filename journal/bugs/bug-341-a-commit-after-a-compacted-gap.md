# Bug 341: a Kafka source had a state that its topic never had

**Found by** an independent test of the clients and connectors.

**How it showed.** A feed resumed at a record that compaction had removed. It committed the next megabyte, without the later record that had replaced it, and a false alarm was sent.

**The cause.** A batch waited for its horizon only if a gap came *after* one of its records, as a transaction's marker does.

**The fix.** Any gap in a compacted topic makes it wait.

**With `--split-transactions`** it at first waited for no horizon. A consumer cannot tell a marker's gap from compaction's, and to wait at each would stall the feed behind overlapping transactions, which is what the flag is to avoid.
Then it waited unless the gap lies beyond an end that it had seen within 15 s. That is how long Kafka's cleaner sleeps by default. So a feed that is further behind writes nothing until it has caught up.
A first form waited for the high watermarks, and so behind an open transaction, which an existing test caught. The last stable offsets are enough, as compaction looks no further.

That left a record that is compacted within 15 s of being written.

## No guess

| option | |
|---|---|
| Wait for the horizon at every gap | Exact. But each marker is a gap, so under steady transactions the horizon runs ahead of the feed, and the flag does nothing. |
| The topic's `min.compaction.lag.ms` in place of 15 s | It is 0 by default, which is the row above. Nor is it a time since a record was written: Kafka compares it with the records' timestamps, which producers choose, by the broker's clock. To be exact it would take a young record before the gap, clocks that agree, and proof that the setting has not changed. |
| **The headers of the batches** | Chosen, as [bug 342](bug-342-the-kafka-feed-ignores-alone.md) needs them anyway. No clock and no setting. |

With the flag, a batch that has a gap in a compacted topic is inspected. Markers and the batches of aborted transactions account for some of its offsets. If each of the others has given a record, nothing is missing.
That holds whenever the headers are fetched: compaction never adds a header, nor changes what one says of its offsets, so a later look can only account for fewer. If one offset is left over, or the headers cannot be had, the feed waits for the horizon.

**What it rests on.** That the topic's `cleanup.policy`, which the feed reads every 3 s, says whether it is compacted. The check for missed tombstones rests on that too.

**The cost.** With the flag, the records of transactions in a compacted topic are fetched twice. It was not measured.

**The tests.** `tests/system/feeds/test_a_kafka_source_is_a_prefix_of_a_compacted_topic.py`, of which one case shows that markers hold nothing up, and `inspection_finds_exactly_the_boundaries_…` in `kafka/boundary/tests.rs`.
