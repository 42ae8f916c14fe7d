# Bug 1290: a snapshot skipped states of a source that is `alone`

**Found by** an independent test of the second fix to bug 1177.

**How it showed.** A Kafka source that is `alone` had a column with a default. A backup of 0.8.0 was restored beside its upgraded feed. The three states since that backup became one diff, though the topic had them all.

**The cause.** Every snapshot read to the topics' end, and was one write. The fix to bug 1177 added a reason to take one unasked, but the others skipped states too: a lapsed lease, decimals of an earlier version, another `--null` or `--key`, and a restore that undid a snapshot.

**The fix.** An unasked snapshot of such a source ends at the checkpoint's offsets, which are a boundary. So it only mends the rows of the state that the source already has. The feed then reads on from there, and writes each state.
The feed stops, and names `--resnapshot`, where the snapshot cannot end there. The offsets may be lost, as after a snapshot that was broken off, or may be of other topics.
Or compaction has removed a record and the topics go on beyond those offsets. Its replacement may then lie beyond them, and the snapshot would be a state that the topic never had.

**What was not chosen.** To write the backlog first and the snapshot after it would show each state with the wrong rows that the snapshot is to mend.
A default that a column has had from its first day still causes a snapshot after such a restore, though one that changes no row. The checkpoints of 0.8.0 have no widths, and a source's token cannot read revisions. A search for a row with the default would tell in most cases, but has the whole relation in memory.

**Two more cases** were found by reading. A source could become `alone` during an unasked snapshot. The gateway refused a snapshot of one write then, but from the answer to a part the feed knew, did not mark its last write as netted, and skipped states. It now stops, as after a snapshot that was broken off.
The other is no fault. After a restore to before its first snapshot the source has never been fed, and a running feed does what a new one would: its first snapshot is one write. No cursor outlasts a restore, so no reader has a state from which others are skipped.

**The cost.** On a busy compacted topic, a feed of a source that is `alone` now stops where it took a snapshot by itself. Such a snapshot also reads the batches' headers where there are gaps, and what it has read beyond its end is read again.

**The test.** `tests/system/feeds/test_an_unasked_snapshot_skips_no_state_of_a_kafka_source.py`.
