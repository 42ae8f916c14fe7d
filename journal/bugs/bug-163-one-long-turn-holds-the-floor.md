# Bug 163: a tenant in one long turn held the floor, and the slots of saves

**How it showed.** A tenant acknowledged a cut that it had reached, and then one of its queries ran for many minutes, under a large quota `work` or in a rebuild. The floor stood for as long.

**Found by.** A tester of the fixes of queries.

**The cause.** Only an answer whose cut its tenant had yet to reach was ever postponed ([bug 132](bug-132-a-slow-tenant-loses-its-cursor.md)). Any other was read between two turns, however long one took, and
though the logs filled up. Meanwhile it kept one of the 16 slots that all tenants share. The floor's wait for gap answers had no limit either.

**The fix.** A tenant whose read has waited a second for its turn to end is *stalled*. Its reads take no slot, and it is asked for no more of them. After `tenant_lag` its acknowledged answers are postponed
as in bug 132, and its gap answers are given up.

**The cost.** The floor may wait twice `tenant_lag`, as for a slow tenant: once for the tenant, and then for its answer. A tenant whose gap answers were
given up has waiting cursors that last only while one copy of its evaluator does. Before format 8, a stalled tenant's acknowledged cursors expire after `tenant_lag`, as those of a slow one do.

**The test.** `a_tenant_that_is_stuck_after_its_cursor…`, twice, in `crates/query/tests/query/registry.rs`, and `a_tenant_that_is_stuck_with_its_gap_answers_unread…` in `isolation.rs`.
