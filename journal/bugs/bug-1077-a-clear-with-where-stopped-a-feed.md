# Bug 1077: a `clear` with `where` kept a feed from starting

**Found by** an independent test of the clients and connectors.

**How it showed.** A feed that was killed within a large transaction exited at every start, and its source stayed held.

**The cause.** It reads its parts back from the log, and took each `clear` there for a name.

**The fix.** It reads both forms. Only another producer's `clear` of a whole relation counts as having removed the parts.

**The cost.** None.

**The test.** `tests/system/feeds/test_a_feed_resumes_beside_a_clear_of_one_account.py`.
