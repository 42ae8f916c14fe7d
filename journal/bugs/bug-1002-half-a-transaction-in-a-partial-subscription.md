# Bug 1002: half a transaction in a partial subscription

**Found by** an independent test of subscriptions.

**How it showed.** A subscription with `partial=ok` had one query from a program, and one from a source that left the tenant out of its answer. The program set a tenant aside. The events named it as `behind`, but went on changing its rows in the second query.

**Cause.** Such a query was admitted because it would wait with any tenant. But it waited only if it read the failed program itself. A query over public views, or over a source's view for the operator alone, was not even known to lack tenants, so plain watches took it too.

**Fix.** A partial watch in which any query has no column for the tenant has every tenant's gap as its own. That goes by the queries of each span, so it holds for snapshots, replays, `"*"`, and queries that are added or replaced.
A cursor that 0.8.0 has served within such a gap is still taken, and goes on when the gap ends.

`client_has` was looked at too, and must ignore verdicts. It lets a watch do without the earlier rows of a query that has failed for good, whose span ends there. A query with a verdict comes back, with a diff from those rows.

**Cost.** A partial stream with a query that reads no view with a `tenant_column` now waits with any tenant. To refuse such a watch was tried first. That broke eight tests which only ask for such a query's answer, as users do.

**Tests.** `system/subscriptions/test_a_query_without_tenants_waits_with_any.py`. In the simulation a subscription now has such a query, and the checker refuses an event of it in which anybody is behind.
