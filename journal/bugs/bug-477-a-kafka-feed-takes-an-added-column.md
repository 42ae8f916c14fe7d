# Bug 477: a running Kafka feed took an added column after a restore

**Found by** a search for more of bug 407, and then reproduced.

**How it showed.** A revision added a column that the records already had, and the cluster was later restored. The feed went on, and its older rows had the default, and its newer ones the records' values. A null in that field would have stopped it.

**The cause.** Each time that it began again, it listed the relations anew.

**The fix.** It keeps the columns that it first saw, by the function that the Postgres feed uses.

**The cost.** None.

**The test.** `tests/system/feeds/test_a_kafka_feed_keeps_to_its_columns.py`. It failed before the fix, and passes with it.
