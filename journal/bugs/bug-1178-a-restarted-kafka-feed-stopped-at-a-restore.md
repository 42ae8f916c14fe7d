# Bug 1178: a restarted Kafka feed stopped at a restore

**Found by** an independent test of the fix to bug 1110.

**How it showed.** A feed was run once with `--resnapshot`, and then without. A restore undid the snapshot, and the feed stopped for expired records, though no more had expired.

**The cause.** The snapshot's number was in the checkpoint, but where it had begun was only in the memory of the process that had the flag.

**The fix.** The checkpoint's `origin` has both. Another offset for each partition would not fit, so it has a checksum of them. That is enough, since a partition's start never goes back: a later snapshot loses no more exactly if it begins at the same offsets.

**The cost.** Up to 33 bytes of the checkpoint, in place of 19.

**The test.** `tests/system/feeds/test_a_restarted_kafka_feed_outlasts_a_restore.py`.
