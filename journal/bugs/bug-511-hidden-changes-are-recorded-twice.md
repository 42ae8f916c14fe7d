# Bug 511: changes that row-level security hid were recorded twice

**Found by** an independent test of the fixes of the sinks, which had caused it.

**How it showed.** A table of changes allowed the sink's role only inserts. After a snapshot it had each present row's insert twice, and the manual's query left those rows out.

**The cause.** The sink appends what the table lacks, and saw none of its rows.

**The fix.** The sink refuses a table whose security applies to its role, as it does an answer's. Without reading the table, it could not make one add up that was truncated. The cost: it also refuses one whose policy shows all rows, which it cannot tell.

**The test.** `tests/system/sinks/test_a_table_of_changes_with_row_security_is_refused.py`, which failed before the fix.
