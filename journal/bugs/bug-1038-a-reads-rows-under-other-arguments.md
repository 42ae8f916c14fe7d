# Bug 1038: the console showed a read's rows under other arguments

**Found by** a trial of the console as a new user.

**How it showed.** While a read waited, the new user stood above the previous one's row. Next gave page 2 of the old argument, and a column's arrow flipped without the rows.

**The cause.** The table changed only when a reply came.

**The fix.** Any change of a field or of the order empties the table, and drops the reply that is on its way. The page says that it waits.

**The test.** `test_no_rows_are_shown_under_other_arguments_than_their_own`, in `tests/test_console.py`.
