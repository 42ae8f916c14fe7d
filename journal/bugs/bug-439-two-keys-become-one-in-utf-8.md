# Bug 439: two keys of Postgres become one in UTF-8

**Found by** an independent test of the fix of bug 408.

**How it showed.** In an EUC_JP database, two keys differed only in a character with two codes. They were one row, which the delete of either removed.

**The cause.** Postgres's conversion is not one to one: `a2e2` and `adf0` are both U+2252.

**The fix.** A key that does not convert back to its own bytes does not fit, as `007` does not in a key that is a number. Postgres is asked once for each character of a key. In `EUC_JIS_2004` a letter and a combining mark may also have one code together, so such pairs are asked for too. Other columns take either code.
The checkpoint's checksum of values differs for the tables that this concerns. So the feed takes one snapshot after an upgrade, which mends rows that were merged or lost.

To refuse a key only if its twin exists would need all such keys in memory, or a look at the table as of an earlier LSN. To give it another spelling would break joins with the columns that refer to it.

**The cost.** A key with the rarer code stops the feed even if it has no twin. The error says how to mend it, and `--skip-bad-rows` leaves it out.

**The test.** `tests/system/feeds/test_two_keys_of_postgres_stay_two_rows.py`. Its cases failed before the fix, and pass with it.
