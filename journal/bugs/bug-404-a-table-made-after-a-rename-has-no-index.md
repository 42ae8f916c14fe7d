# Bug 404: the table that a sink makes after a rename has no index

**Found by** an independent test of the clients and connectors.

**How it showed.** After `ALTER TABLE alarms RENAME`, the sink made `alarms` anew, and 100,000 deletes were not applied after 60 s.

**The cause.** The renamed table kept the index, and the sink asked only whether a relation of that name existed.

**The fix.** It asks whether this table has a valid index whose name begins so, and otherwise takes the first free name. It also asks before a session's first delete and before each large one, which mends tables that the bug has left without an index.

**The cost.** Three more round trips at those times.

**The test.** `tests/system/sinks/test_a_table_that_is_made_after_a_rename_has_its_index.py`, and one in `test_tables.py`. Each failed before the fix, and passes with it.
