# Bug 306: reading a large subscription got other tenants refused

**Found by** an independent stress test.

**How it showed.** While one tenant read its subscription of 10,000 queries on 128 connections, 37 to 95% of another's reads got `503`.

**The cause.** Each request, and each reader at each change, fetched the whole record over the link to the registry that all tenants share.

**The fix.** Requests take the tenant's permit for fetches, as listings do, and count towards its rate by the number of members. The document counts towards its `memory` until it has been sent. Readers have four lookups in flight for each tenant, and those that wait for one record share it. It costs one more small read of the registry for each such request.

**The test.** `tests/system/quotas/test_reading_a_large_subscription_refuses_no_other_tenant.py`, and those in `subscription_lookups.rs` and `account.rs`.
