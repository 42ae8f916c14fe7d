# Bug 1165: a table of changes that the sink had left gave old rows

**Found by** an independent test of the fix of bug 1030.

**How it showed.** The sink went on in another table. The manual's statement on the first gave its last rows for any later time.

**The cause.** It took the sink's time, whichever table that recorded in.

**The fix.** It compares the table's name.

**The test.** `tests/system/sinks/test_a_table_of_changes_that_was_left_knows_its_end.py`.
