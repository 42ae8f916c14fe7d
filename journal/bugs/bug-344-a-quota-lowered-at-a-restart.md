# Bug 344: a quota that was lowered at a restart ended queries

**Found by** an independent test of the operator's tools.

**How it showed.** On one host, `rows` was lowered in the network file and `up` restarted. A query that had not grown failed, and its cursor was lost.

**The cause.** The new first catalog had no former quotas, so the rebuild was judged as growth.

**The fix.** It inherits the highest quotas of the one that it replaces, as a revision does.

**The test.** `tests/system/quotas/test_a_quota_that_is_lowered_at_a_restart_ends_no_query.py`.
