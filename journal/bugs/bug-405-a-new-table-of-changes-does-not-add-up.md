# Bug 405: a new table of changes does not add up

**Found by** an independent test of the clients and connectors.

**How it showed.** After `--changes` was added to a sink that had run, or its table was dropped, the documented statement gave a deleted row, and not the present one.

**The cause.** The sink recorded only what it wrote, and took for granted that the table of changes added up to the answers' tables before that. Bug 311 had the same cause, and had been patched case by case.

**The fix.** One rule: where that is not known, the sink first records the difference, in the event's transaction. It is known if the last event was recorded in the same table, and this one replaces no table. So `cutwater_sinks` has the name of the table of changes and the number of its file, which changes when it is made, truncated or logged again. The statement that moves the cursor compares them. No snapshot is needed, so `hold_above` is not in the way.

Two other rules lost on paper. To compare at each takeover needs no state, but makes a standby read a table that grows without bound, and repeats the whole answer to a reader that deletes what it has read. To record a snapshot by the comparison alone would keep deletes from such a reader.

**What an independent test of that fix found.**

- The sink added its columns before it had ended its predecessor's session, so it waited for ever behind a paused sink of 0.6.0, and all readers behind it. It now adds them after that. For any other transaction it waits 2 s at a time, and says so.
- A row whose insert had been trimmed had an odd number of changes, and got its delete again. A delete is now appended only where there are more inserts than deletes. So a lone delete stays alone, which led to [bug 476](bug-476-a-lone-delete-counts-as-present.md).
- The comparison wrote `change` as text, which an enum refused. It now passes parameters, as the other statements do.
- A partitioned table has no file, so its `TRUNCATE` went unnoticed. The newest file of its partitions now stands for it. To add a partition, or drop an old one, starts no comparison.

**The cost.** `cutwater_sinks` has more columns, which a sink adds by itself. The whole table of changes is read at the first event after an upgrade, at each snapshot, when a query is removed, and after `VACUUM FULL`. Who trims it then gets the inserts of present rows again. Rows that are deleted from it by hand are noticed only at those times.

**The test.** `tests/system/sinks/test_a_new_table_of_changes_adds_up_to_the_answer.py`, and the others in that folder that are marked with this bug. Each failed before the fix, and passes with it.
