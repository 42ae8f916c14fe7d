# Bug 860: one row decided whether a large step was quadratic

**Found by** the slow tier: `test_a_tenant_returns_after_a_long_change` had no answer in 120 s, where 0.7.0 took 15.

**How it showed.** One write had 50,000 rows for each of three inputs of one rule. The program took over 34 CPU seconds, and 0.1 with one more row in the first input.

**The cause.** The [late table](../storms-on-idle-cores.md) with the most changes came first in the delta rule, and of equals the last. The join from the first table sees the new rows of all others. That is harmless while those are few, but here it tried every new machine for each new plan.

**The fix.** A late table comes first only if it has 32 times the changes of each other table that the rule reads. Otherwise the rule has its own order, as in 0.7.0.

**The test.** `large_changes_of_several_tables_are_joined_in_the_order_of_their_rule`, in `engine/tests/delta/threads.rs`, compares the work at two sizes.
