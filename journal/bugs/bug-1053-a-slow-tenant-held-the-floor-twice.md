# Bug 1053: a slow tenant held the floor for twice `tenant_lag`

**Found by** an independent test of the limits.

**How it showed.** A tenant with an acknowledged cursor was in a long rebuild. The floor stood still for ten minutes, where five are promised.

**The cause.** Two waits followed each other. The tenant first held the floor, and with it the seal, for `tenant_lag`. Only the seal made its pin due, for which the floor then waited as long again.

**The fix.** The archiver surveys the tenants that are behind, 32 times within `tenant_lag`. An ack's time runs from when its tenant was first found behind it, and it is due half way. So its rows are kept as long before the floor passes as they were, and both waits end together.

To count from the ack's cut alone would need no survey. But the reader of a tenant that is steadily minutes behind acknowledges such a cut every second, and the tenant's rows would be kept for each.

**The cost.** The answer of a tenant that is over half of `tenant_lag` behind may be saved before the retention is over.

**What is left.** The time of an acknowledgement that comes later, and of the last answers before a gap that has closed, still begins when the evaluator hears of the first, or at the seal.

**The tests.** `tests/system/quotas/test_a_slow_tenant_holds_the_floor_for_five_minutes_at_most.py`, and `a_tenant_that_is_far_behind_its_cursor_holds_the_floor_for_one_tenant_lag`, which has a planted bug.
