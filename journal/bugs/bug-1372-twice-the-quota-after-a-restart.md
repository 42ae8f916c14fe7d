# Bug 1372: a tenant kept up to twice its quota after a restart

**Found by** the fix of [bug 722](bug-722-a-query-that-waited-first-seemed-to-have-grown.md), of which it was left.

**How it showed.** Both evaluators restarted while a query waited for a program. At the end of the gap, none of the tenant's queries was ended, though they no longer fitted together.

**The cause.** Blame went by each query's footprint from before the gap, and a copy that had none left the verdict to its twin.

**The fix,** from reading, came when [a failure became a gap](../a-query-has-a-gap.md), which removed the footprints. A query that comes back from a gap is held to the quota, whatever its copy has seen.

**The test.** `tests/system/quotas/test_queries_that_outgrow_the_quota_in_a_gap_are_judged_after_a_restart.py` passed with no further change, so it has never been seen to fail.
