# Bug 365: a trigger makes a table differ from its answer in silence

**Found by** a search for more of bug 309.

**How it showed.** With a `BEFORE INSERT` trigger that skipped or changed a row, the sink went on, and its cursor moved.

**The cause.** It counted the rows that it deleted, but did not check those that it inserted.

**The fix.** Each statement gives the count and the sum of the hashes of the rows that it was given, and of those that it wrote. If they differ for an insert, the sink rolls back and exits. A snapshot compares the whole table in the same way, and removes rows that it has twice.

**The cost.** Each row is hashed twice more. A trigger can no longer filter a table: put that condition in the query.

**What that fix missed.** An independent test of it found that `RETURNING` does not show what an `AFTER` trigger does. To look the event's rows up before the commit caused bug 403, and missed a trigger that changes other rows, or another answer's table.

Now, if the database has any trigger, the sink compares what it wrote with Postgres's own count of the rows that the transaction wrote to each table. A `TRUNCATE` shows as a new file. If they differ, a trigger may have set only the user's columns. So the sink rolls back, and from then on sums that table up before and after each event. A table that gets a whole answer is compared with it.

That costs three round trips for each diff where there are triggers, and two scans of each table that one writes to. With `track_counts` off, that is each table.

A second independent test found two faults in that. With `track_counts` off, all counts are 0, which is just what was expected of a table that the diff did not touch. The sink now reads that setting, and then sums up every table. And a `CLUSTER` in another session, between the two counts, was taken for a trigger, so every later diff read the table. A new file with the right count now has the table summed up only until an event passes.

A trigger on `cutwater_sinks` ran before the first count, and for `progress` nothing was counted at all. The statement that begins an event now also says whether that table has a trigger. If so, the count begins before the cursor moves, for every event. That costs nothing where it has none. `progress` has its own list of tables to sum up, so the triggers of the answers' tables do not have them read every second. `test_a_trigger_on_the_cursor_is_noticed.py` failed before this, and passes with it.

**The test.** `tests/system/sinks/test_tables.py`. The cases with rows outside the diff failed before the last fix, and pass with it. So did `test_a_trigger_is_noticed_without_track_counts.py` and `test_vacuum_full_does_not_make_each_diff_read_the_table.py`.
