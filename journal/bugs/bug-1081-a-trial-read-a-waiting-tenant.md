# Bug 1081: a trial read the rows of a tenant that waited

**Found by** an independent test of quotas.

**How it showed.** An operator's query failed for a moment while a program had set a tenant aside. It stayed failed for as long as that tenant waited, which stopped `partial=ok` for all others.

**Cause.** The query itself runs without such a tenant. Its trial did not, and so saw the tenant's rows in one view and not in another.

**Fix.** Trials and switches ask one function whom a query has to do without.

**Test.** `system/quotas/test_a_partial_query_comes_back_while_a_tenant_waits.py`.
