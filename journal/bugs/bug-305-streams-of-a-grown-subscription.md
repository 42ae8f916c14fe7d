# Bug 305: the streams of a subscription that grew escaped the quota

**Found by** an independent stress test.

**How it showed.** 2,000 streams of one query each became streams of 2,000 queries. A tenant with 64 MiB grew a gateway by 1.1 GiB.

**The cause.** A stream was counted towards `watched_queries` only as it opened.

**The fix.** Its reader resizes that share at each record, before it plans anything from it, and ends if the share cannot grow. A reader also holds the queries that were taken out, and may replay them, so it counts as at least a quarter of all that it remembers. Counting them in full would end the only stream of a `"*"` whose tenant replaces its queries. Counting in the role alone was rejected: a response that is not read holds its names after the role has ended it.

**The test.** `tests/system/quotas/test_streams_of_a_grown_subscription_keep_to_the_quota.py`.
