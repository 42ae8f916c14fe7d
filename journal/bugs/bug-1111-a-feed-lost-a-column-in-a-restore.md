# Bug 1111: a feed lost a column in a restore

**Found by** an independent test of the clients and connectors.

**How it showed.** A backup from before a column was added was restored, and the newer network file applied. A running feed gave the column its default in every row, for good.

**The cause.** `Relation::narrow` took a relation with fewer columns than the feed had fed. A session reads the relations once, and so missed the `apply`.

**The fix.** `narrow` fails at that, and both feeds wait for the column, with a warning and without heartbeats. The Postgres feed then takes a snapshot. The Kafka feed does if the restore has undone the snapshot that filled the column (bug 1110), also if an earlier process took that one.
To exit would have been simpler. But a supervisor would start the feed again, and the new process would take the narrow relation.

**The cost.** The source is stale from the restore until the `apply`, or until the feed is restarted. A feed that starts between the two knows nothing of the column, and needs the restart that follows any new column.

**The test.** `tests/system/feeds/test_a_feed_keeps_its_columns_through_a_restore.py`.
