# Bug 430: progress ended a wait that went on

**Found by** an independent check of clients' records against the promises, 88 times in 18 minutes.

**How it showed.** A watch got `waiting` for a failed program, and then a `progress` event of the last cut before the failure. By the interface that ends the wait, and no second notice came.

**The cause.** The gateway passes a notice on at once, but makes progress by a timer.

**The fix.** Progress to a cut before the gap still moves the watch, but is not sent. To repeat the notice after it would tell the client of a wait that ends and begins again.

**The cost.** The client waits with the cursor of an earlier cut that has the same answers, as one does that has lost its stream just then.

**The test.** `tests/system/clients/test_a_watch_that_waits_says_so.py`, whose triggers failed 12 times of 12 before.
