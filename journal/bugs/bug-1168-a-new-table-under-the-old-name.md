# Bug 1168: a new table of changes under the old name had no gap

**Found by** an independent test of the fix of bug 1029.

**How it showed.** The table was renamed, and the sink made a new one. That said that nothing had been exposed before.

**The cause.** The last event counted as recorded if the name was the same.

**The fix.** If the table has another file, each query with no entry in it gets a gap from the sink's first event. A table that was only rewritten keeps its entries, and so gets none for those.

**The test.** `tests/system/sinks/test_a_new_table_of_changes_under_the_old_name_has_a_gap.py`.
