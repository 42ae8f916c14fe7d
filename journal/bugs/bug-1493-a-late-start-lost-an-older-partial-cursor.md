# Bug 1493: a late start lost an older partial cursor

**Found by** an independent test of the fix for [1204](bug-1204-a-late-start-loses-a-partial-cursor.md).

**How it showed.** A reader with `partial=ok` acknowledged a cursor at which a tenant was behind, and the floor passed it. After a late start the cursor got `410`.

**The cause.** A wait is over if its queries have no gap at the floor, and no partial cursor needs it. A late starter is far beyond the floor before it has compiled a query. So it saw neither, and had the wait's answers dropped.

**The fix.** No wait is taken for over until the floor has come to the cut of the late start. The tenant must then have come to the floor too, and so knows its gaps. A manifest does not tell a late start from a trim, so after one the same holds up to the last trimmed cut.

**The cost.** Such answers may take up their room for one more retention.

**The test.** `tests/system/memory/test_waits_outlast_a_late_start.py`. It has no restart from a manifest.
