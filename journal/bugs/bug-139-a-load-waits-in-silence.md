# Bug 139: `cutwater write` waited for a full disk without a word

**Found by.** A second developer, in an attack on the fix of bug 56.

**How it showed.** A `write --replace` of a large file found no room for its next part. It held its source and printed nothing, for as long as it was left to run.

**The cause.** Files of rows go through a feed's `Sink`, which waits for as long as the cluster refuses it, and logs why. Only `cutwater feed` started a log.

**The fix.** `write` shows those warnings on standard error, after 5 s and every 5 s from then on.

**The cost.** None.

**The test.** `test_a_load_that_is_refused_says_what_it_waits_for`, in `tests/test_loading.py`.
