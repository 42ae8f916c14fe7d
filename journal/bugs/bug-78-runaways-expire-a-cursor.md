# Bug 78: other tenants' runaways expired an acknowledged cursor

**Found by.** The review of 0.2.0.

**How it showed.** While 32 runaways had all of an evaluator's threads for five minutes, a tenant with one plain query lost its cursor.

**The cause.** The answer to be saved was read by an ordinary task, and all the time that this waited counted towards `tenant_lag`: for a thread, or for the tenant's own earlier task.

**The fix.** Such a read is a task of its own, with two threads that nothing else uses. If the tenant's task is queued, it is taken back for the read. If that is running, it pauses after its present
query, and the answer is worked out by undoing what it has done so far. `tenant_lag` now counts only while a tenant has yet to reach the acknowledged cut, and waits for no thread.

**The cost.** The floor may wait for one run of one query, which its quota `work` bounds, even beyond `tenant_lag`.

**The test.** The last two of `crates/query/tests/query/registry.rs`. The one before them had a tenant stuck after the acknowledged cut lose its cursor, which is this bug. That tenant is now stuck before the cut.
