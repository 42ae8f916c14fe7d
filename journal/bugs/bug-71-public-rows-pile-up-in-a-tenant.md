# Bug 71: a tenant kept every row of a public view that it had looked up

**Found by.** The review of 0.2.0.

**How it showed.** Forty tenants of 1 MiB took 440 MiB. With symbols, a query that used 1% of its quota was ended.

**The cause.** A cached row went only when the view lost it, and only its symbols were charged, afterwards.

**The fix.** After each step the cache holds just the rows that a read matches, so its size does not depend on the past. They are charged as they are fetched. What a key gains from a new
version is measured first, and if it does not fit, the queries that read the most of it end. The keys that a failed query has read are dropped at once.

**The cost.** A key that is read again is fetched again. A query that copies more of a public view than its quota holds now ends, also at the upgrade.

**The test.** In `crates/engine/tests/delta/sharing.rs`, `rows_that_no_query_searches_for_any_more_are_let_go` and the two after it.

**A later attack on the fix** found that what failing queries had fetched stayed, uncharged, until the step ended. Thirty that failed at one cut gave a tenant with 16 MiB a copy
of a whole view, 480 MiB. Now the step ends early once that exceeds the quota, and the tenant's queries that had yet to run at that cut start from scratch. The same attack takes
60 MiB. Its test is `what_failing_queries_have_fetched_does_not_add_up_within_a_step`.
