# Bug 361: a refused acknowledgement ends a Rust reader's stream

**Found by** an independent reading of the clients and connectors, and then reproduced.

**How it showed.** A sink with a slow receiver fell behind the retention, and took a snapshot in place of diffs that it had been sent.

**The cause.** One request acknowledges a cursor and renews the lease. If the cursor is too old, the answer is `cursor_gone`, but the lease is renewed. The Rust client did not count that as a renewal. After a lease's time it asked again before an event, and passed the refusal to its caller.

**The fix.** It counts it, as Python and TypeScript do. Those two were suspected of ignoring the refusal wrongly, and at first got a second request to renew the lease. The test passed without that, so it was taken out.

**The cost.** None.

**The test.** `tests/system/subscriptions/test_slow_readers.py`.
