# Bug 1204: a late start loses a partial cursor

**Open.**

**How it showed.** A reader with `partial=ok` acknowledged a cursor at which a tenant was behind. The operator's evaluators then started late, and the cursor got `410`.

**Found by** an independent test of the fix for [1040](bug-1040-a-storm-killed-a-shard-for-good.md). Without that fix the evaluators never serve again, so it stays.

**The cause,** from reading. A late start knows the views' gaps only from its own cut on. So it takes nobody to be behind at the cursor, which the cursor's digest contradicts.

**The options.** None was built. The manifest's gaps would not do, as the cursor may be later than the manifest. A late start would have to read each view's marks over the cuts that it leaves out, and give each query those gaps as it is compiled.

**The test.** `tests/system/memory/test_a_partial_cursor_outlasts_a_late_start.py`, which is expected to fail.
