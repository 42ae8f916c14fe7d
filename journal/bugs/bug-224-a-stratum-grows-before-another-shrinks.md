# Bug 224: one write ended a query that fitted its quota before the cut and after it

**How it showed.** With `answer(vm) :- host(_, vm), !waived(vm).` over 6,000 hosts and `rows = 10000`, one transaction waived them all. The query was ended for `rows`. The same rows in ten cuts did no harm.

**Found by.** A tester of the core.

**The cause.** The meter that stops a runaway within a cut let no query alone exceed the quota. But strata run in order, so `waived` had its new rows while `answer` still had its old ones.

**The fix.** A run may grow by the whole quota, whatever the query had (`Tenant::headroom`). The tenant's ceiling had room for that already, and the verdict at the cut's end is as before.

**The cost.** A runaway that had rows takes as many more before it is stopped. During an upgrade, a copy of an earlier version can still end such a query.

**The test.** `tests/bugs/224_a_stratum_grows_by_what_a_later_one_loses.py`.

**A later attack.** A tester of the fix found that a query which had outgrown the quota kept its rows until the verdict, and left a small one no room. It now fails as soon as its run ends.
The test is `224_a_query_that_outgrows_its_rows_ends_alone.py`.
