# Bug 1494: a late start lost a waiting tenant's cursor

**Found by** an independent test of late starts.

**How it showed.** A tenant was set aside for longer than the retention. A neighbour's storm made its shard start late, and its cursor got `410`.

**The cause.** A tenant's evaluator knows no gap before its late start. So it found none at the floor, and had the wait's answers dropped.

**The fix** and its cost are those of [1493](bug-1493-a-late-start-lost-an-older-partial-cursor.md).

**The test.** `tests/system/memory/test_waits_outlast_a_late_start.py`.
