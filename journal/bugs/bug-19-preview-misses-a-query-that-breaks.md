# Bug 19: a preview missed a query that `apply` then ended

**Found by.** The review of 0.2.0.

**How it showed.** A tenant with a quota of 1,000 rows had 700 in one query. A revision gave another 500. The preview listed a diff and no broken query.

**The cause.** The trial evaluated only the queries whose views would differ, with the tenant's whole quota, and in the order of their names.

**The fix.** It evaluates every query of a tenant that is affected, under their own ids, so that the same one is ended as by the evaluator.

**The cost.** A preview evaluates more queries, and loads their views.

**The test.** `the_queries_that_would_not_change_count_towards_the_quota` in `cli/tests/cluster/previews.rs`.

**A later attack on the fix** found that a revision which only lowers a quota was previewed as breaking nothing, and the query was ended by its next row. A tenant whose quota
is lowered is now also loaded afresh under it, which doubles its trial (`a_query_that_is_beyond_a_lowered_quota_is_broken`).
