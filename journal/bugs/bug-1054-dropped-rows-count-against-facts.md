# Bug 1054: the rows of a removed relation counted against `facts` for ever

**Found by.** An independent test of quotas.

**How it showed.** After `apply --drop-facts`, a tenant without any row that it could read got `429 too_many_facts`. Nobody could clear the old rows.

**Cause.** The log keeps the rows of a removed relation, in case it returns, and the quota added up all relations.

**Fix.** A tenant's batch names the relations that are removed, as it names its quota, and the count leaves those out. So replicas and replays decide alike, and earlier entries keep their effect. The rows count again if the relation returns.

**Cost.** A new attribute in format 13, of about a byte for each removed relation. When the set changes, each tenant's rows are counted again at its next write.

**Test.** `tests/system/quotas/test_dropped_facts_leave_a_tenants_quota.py`.
