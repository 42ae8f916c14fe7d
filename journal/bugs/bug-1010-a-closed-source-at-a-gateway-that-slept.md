# Bug 1010: a gateway that had slept let a tenant read a closed source

**Found by** an independent test of the isolation of tenants.

**How it showed.** A revision took a source's `tenant_column` away. A gateway that had missed it gave a tenant a row that was written later.

**The cause.** The fenced call was sent again under the new catalog, after a check of revocations alone.

**The fix.** Reads of rows and of producers are [judged again](../judging-again.md). So is a tenant's refusal at a source that has just been opened.

**The test.** `tests/system/revisions/test_a_closed_source_is_closed_to_a_tenant_at_a_gateway_that_slept.py`.
