# Bug 95: a quota `memory` of 8 EiB failed every query

**Found by.** The review of 0.2.0.

**How it showed.** After an `apply` with such a quota, each new query read as `409`.

**The cause.** The room for a tenant's plans was kept as the quota less their size, and a new quota was added to that before the old was subtracted.

**The fix.** Their size is kept, and the room is worked out from it.

**The cost.** None.

**The test.** `a_quota_of_memory_may_be_the_greatest_number` in `crates/query/tests/query/isolation.rs`.
