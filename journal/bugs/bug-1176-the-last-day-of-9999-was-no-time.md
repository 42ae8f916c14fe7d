# Bug 1176: the last day of 9999 was no time

**Found by** an independent test of the fixes to the clients and commands.

**How it showed.** A case with `at 9999-12-31T23:59:59Z` was refused.

**The cause.** The fix of 1033 reads a `jiff::Timestamp`, which ends a day earlier.

**The fix.** The date, the time and the offset are read by themselves, and counted from 1970.

**The cost.** None.

**The test.** `tests/system/language/test_a_test_can_be_at_the_end_of_time.py`.
