# Bug 304: deleting subscriptions stalled the log servers

**Found by** an independent stress test.

**How it showed.** A tenant deleted 9,000 queries, and then their subscriptions. Other tenants' diffs waited up to 20 s, and all streams closed.

**The cause.** Each deletion asked of every deleted query whether any subscription might replay it, and each such question went through all the tenant's subscriptions.

**The fix.** The registry has an index from a query to the subscriptions that remember it, and a deletion looks only at its own members. The index is built as a snapshot is read, so nothing stored changes, and old entries have the effects that they had. It costs a name for each member. A tenant also has at most four changes of subscriptions under way at each gateway, since a `PUT` of `"*"` is short and its work is not.

**The test.** `tests/system/quotas/test_a_tenant_that_cleans_up_stalls_nobody.py`, and `crates/registry/tests/subscriptions.rs`.
