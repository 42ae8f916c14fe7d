# Bug 1177: a restore undid a snapshot that had no number

**Found by** an independent test of the fix to bug 1111.

**How it showed.** A column was added and filled under 0.8.0. After the upgrade, a restore and an `apply`, a running Kafka feed left it at its default in the older rows.

**The cause.** The feed saw an undone snapshot only by its number, and only a `--resnapshot` of the new version had one. So one that the feed had taken by itself was missed too.

**The fix.** Every snapshot but a source's first has a number. Where the checkpoint is of an earlier version, the loss of a column causes a snapshot.
Always to take one for a lost column would stop feeds whose records have expired, and which never filled that column in old rows.
A full checkpoint gave up the number before what it knows of keys and nulls. Now that goes last.

**The cost.** If a restore undoes a snapshot that the feed took by itself, and records have expired since, the feed stops until it is started again.

**What was left.** A restore to between the `apply` and a snapshot of 0.8.0 loses no column, and neither checkpoint has a trace of that snapshot.

**The second fix** replaces the rule about lost columns. The feed takes a snapshot after any restore to a checkpoint that an earlier version wrote, if one of its relations has a column with a default, as every added one has.
A checkpoint without a number now says that this version has `adopted` it. Otherwise a feed that never takes a snapshot would suspect every restore for ever.

**Its cost.** After the restore of a backup from before the upgrade, such a feed reads its topics again. If records have expired it stops and says why, and goes on once it is started again. An adopted checkpoint is 15 bytes longer.

**No fix is possible for that.** The checkpoint of 0.8.0 is the same before and after it has filled a column, and a row's default may be its true value. Only the topics could tell, and to read them is the snapshot.

**The test.** `tests/system/feeds/test_a_kafka_feed_goes_on_from_the_rows_of_an_earlier_version.py`, and `a_full_checkpoint_keeps_its_origin`.
