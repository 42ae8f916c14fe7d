# Bug 1076: cuts that share a millisecond could not be named in an archive

**Found by.** An independent test of the archive.

**How it showed.** `changes` showed a row that one `alone` transaction had inserted and the next deleted. `why` at that time found no such row.

**The cause.** A time was the only way to name a cut of an archive. After a clock is set back, an hour's cuts may share one.

**The fix.** `changes`, `ask` and `why` print a cursor, which is the time and the cut's number. Whatever takes a time in an archive takes that too.

**The cost.** None.

**The tests.** `test_each_diff_has_a_cursor_at_which_it_can_be_explained` in `tests/system/archive/test_runbook.py`.
