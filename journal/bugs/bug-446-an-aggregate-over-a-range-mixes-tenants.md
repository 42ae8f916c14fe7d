# Bug 446: an aggregate without the tenant in its braces counted as mixing tenants

**Found by** an independent test of programs.

**How it showed.** With `r(t, n) :- o(t, x), n = count : { i = range(0, x) }.`, one tenant's failure stopped all.

**The cause.** The count's demand had the values of `x` of all tenants, and its rows were derived once for each.

**A fix that was undone.** Once the tenants' columns were known, such a program was planned again, with the tenant in the aggregate's group. That multiplies its rows by the number of tenants. In an independent test, a program of 22 MB exceeded its `memory` after the upgrade.
To add every symbol of the head instead would have any program compute a rank once for each name, where once for each score is enough.

**The fix.** The rows stay shared. A demand may drop the tenant, as in [bug 445](bug-445-arithmetic-with-a-common-relation-mixes-tenants.md), and their work and memory are charged to [the tenants that demand them](../shared-rows.md). `check` has no note on such a rule.

**The cost.** A demand whose groups are computed, as in `x = y + 1`, has a row for each tenant and group.

**The tests.** `tests/system/programs/test_rules_that_keep_tenants_apart.py`, and `engine/tests/delta/blame.rs`.
