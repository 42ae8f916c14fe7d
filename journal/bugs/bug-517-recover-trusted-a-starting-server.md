# Bug 517: `recover` took a starting server for one that serves

**Found by** an independent test of the operator's tools.

**How it showed.** A source's three volumes were reverted, and `recover` ran as soon as the hosts had started. Its backup lacked five writes that the cut log named, and it reported no loss.

**The cause.** The fix of [bug 514](bug-514-recover-reports-losses-of-a-busy-cluster.md) excuses what a copy lacks if its server waits for nothing. A server that has just started has yet to find out what it waits for.

**The fix.** The listing of the files says whether their server had caught up at that moment. Only such a copy is excused.

**The cost.** A copy of a busy cluster in the second of a server's start may report writes that are not lost.

**The test.** `tests/system/restore/test_recover_right_after_the_start.py`, which failed before the fix.
