# Bug 1110: a Kafka feed dropped expired rows unasked

**Found by** an independent test of the clients and connectors.

**How it showed.** A feed that had once been started with `--resnapshot` took another snapshot after each restore. That deleted the rows whose records had expired, just after the backup had brought them back.

**The cause.** The flag was armed again whenever the log was put back, in case that had undone the snapshot. Nothing checked whether it had.
A sibling: the parts of a snapshot had no checkpoint. So one that the feed took by itself, if it was broken off, passed for a first one, which may lack expired records. Records could also expire between the check and the snapshot's start.

**The fix.** `kafka/resume.rs` has the one rule: a snapshot that nobody has ordered may begin no later than the last ordered one of this process did, or else at 0. It is checked on the very offsets that the snapshot reads from. The parts of such a snapshot carry a checkpoint that says so.
An ordered snapshot has a random number, which later checkpoints keep, so a feed sees whether a restore has undone it. Offsets cannot show that, as a snapshot for a new column moves none. Nor can positions, which other producers move too.

**The cost.** Up to 19 bytes of the checkpoint. If a restore undoes an ordered snapshot and more has expired since, the feed stops and asks for `--resnapshot`.

**The test.** `tests/system/feeds/test_a_kafka_feed_drops_no_expired_rows_unasked.py`.
