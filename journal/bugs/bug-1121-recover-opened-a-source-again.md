# Bug 1121: `recover` opened a source, or explanations, to tenants again

**Found by** an independent test of the operator's tools.

**How it showed.** A revision took away a source's `tenant_column`, or a view's `explain`. The cluster was recovered with the first network's file, and a tenant read a row that had been written since.

**The cause.** `recover` compared only the views' audiences and what feeds them. Those two ways to see rows came later.

**The fix.** It refuses a network that opens a source which the latest catalog has closed or removed, or a removed relation of one, or that explains a view which that does not.

**The test.** `tests/system/restore/test_recover_refuses_a_network_that_opens_a_source_or_explanations.py`.
