# Bug 494: the clock of `recover` became the cluster's time

**Found by** an independent test of the operator's tools.

**How it showed.** `recover` ran on a machine that was two hours ahead. The restored cluster's `now()` stood still there, and an answer lacked a row that had not expired.

**The cause.** `recover` ended the cut log with a cut at its own time, and no later cut's is less.

**The fix.** That cut has the time of the one before it. The cost: the backup is dated by its last cut, and by 1970 if the cut log was lost.

**The test.** `tests/system/restore/test_recover_does_not_set_the_time.py`, which failed before the fix.
