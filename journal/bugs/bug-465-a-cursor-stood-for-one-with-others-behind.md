# Bug 465: an acknowledged cursor stood for one with other tenants behind

**Found by** reading the gateway's rules for resuming.

**How it showed.** A partial watch of two queries had a tenant behind for one of them. Another client acknowledged the other query at the same cut, with nobody behind. Beyond the retention, the first resumed
with that query alone, and got `200`. It would never have got the rows that had been held back.

**The cause.** The gateway fell back on an acknowledged cursor by comparing cuts alone.

**The fix.** It also compares the digests of who is behind (`lies_between` in `gateway/src/role/watch/resume.rs`). They must be equal at equal cuts. Along progress they may change, but never back to nobody.

**The cost.** None. One case cannot be told from a sound one: the client sends `unchanged_since` from before the tenant fell behind, and the other's cursor lies between its two.
That too needs the client to resume with other queries than it had, which the manual rules out for such a cursor.

**The test.** The first in `tests/system/cursors/test_partial_cursors_keep_who_is_behind.py` failed with 0ccb7223.
