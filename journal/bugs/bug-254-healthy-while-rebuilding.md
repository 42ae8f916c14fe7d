# Bug 254: `status` called an evaluator healthy while it still rebuilt a large tenant

**How it showed.** The manual's rolling restart waits for all nodes to be healthy before it goes on to the next host. It went on while one copy was still rebuilding a large tenant, and stopped the other. That tenant had no diffs for 86 s.

**Found by.** A measurement of subscribers during a rolling restart.

**The cause.** An evaluator's lag is that of its streams, so that one slow tenant does not make it late for all. Nothing in its report told a tenant that is slow at both copies from one that only this copy has yet to rebuild.

**The fix.** A report has `is_rebuilding`, and `status` shows such a copy as `loading`. It ends in two steps: when no tenant has work before the cut at which the copy started, and then when none has work before the cut that was the latest at that moment.
It never comes back, so a tenant that is slow for good cannot keep a copy `loading`. A tenant that waits for a view has no work, and does not count. `cutwater drain` waits for a moved copy that is `loading`, so it now waits for that too.

**The cost.** `status` shows `loading` for as long as the longest rebuild takes. Gateways use the copy for its other tenants meanwhile, as before.
The cut log does not read the field: when it moves one copy after another by itself, it still goes by their streams.

**The test.** `a_copy_reports_that_it_rebuilds_until_its_last_tenant_has_caught_up`, in `crates/query/tests/query/isolation.rs`.
