# Bug 115: a Kafka feed that had been away kept rows whose tombstones were gone

**Found by.** The developers who mended the feeds, or attacked those fixes. Which of them was not recorded.

**How it showed.** A key was deleted while no feed ran, and compaction removed its record and then its tombstone. The next feed went on at its offsets, and the row stayed for good.

**Cause.** A removed tombstone leaves only a missing offset, as a transaction's marker or a replaced record does. The feed passed over all of them.

**Fix.** Kafka keeps a tombstone for at least `delete.retention.ms`. So for each compacted topic of a relation with a key, the checkpoint has a *lease* (`feed/src/kafka/tombstones.rs`): a time by which
the feed has read all that the topic then had, and the shortest retention that it has seen since. A missing offset after the lease has lapsed leads to a snapshot, before anything that was read with it is written.
If records have expired, or it is a snapshot that has taken so long, the feed stops. The same rule covers a feed that runs but is behind. Where no offset is missing, the feed goes on however long it was away.

**What it rests on.** The clocks of the feed's hosts, and a retention that was not lowered and raised again while no feed looked. Brokers that do not tell a topic's configuration are taken to have Kafka's default of a day.
Without the right to ask, nothing that a consumer sees tells a removed tombstone from a marker.

**Cost.** About 50 bytes of the checkpoint for each such topic (where they do not fit, a feed starts with a lapsed lease), a request for each every 3 s, and an empty write 16 times in a retention. A topic that keeps tombstones for only seconds cannot be followed through transactions.

**Tests.** `a_feed_that_may_have_missed_a_tombstone_…` and `how_long_tombstones_are_kept_…` in `cli/tests/kafka.rs`.

**A later attack on the fix** found that the guess of a day is wrong for a feed that may not ask, if the topic keeps tombstones for less. Such a feed now stops as it starts, or waits if it loses the right later, and names the right
that it needs. The guess is left only for brokers that have no such request, where there would be no way on. The test is `a_feed_that_may_not_ask_…`.

It also read the `unsafe` calls of `describe.rs`. Three gave a broker's error code as a Rust enum, which is undefined behaviour for a code that the enum lacks. They now give a number. The same test sends such a code.
