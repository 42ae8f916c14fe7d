# Bug 512: a sink wrote changes from before the first partition

**Found by** an independent test of the fixes of the sinks, which had caused it.

**How it showed.** A sink exited at every start on a new table of changes that was partitioned by time, from then on.

**The cause.** What the table lacked was recorded at the time of the sink's last event.

**The fix.** It is recorded at that of the event in hand. The cost: the table tells nothing of the time between the two.

**The test.** `tests/system/sinks/test_a_table_of_changes_may_have_partitions_from_now_on.py`, which failed before the fix.
