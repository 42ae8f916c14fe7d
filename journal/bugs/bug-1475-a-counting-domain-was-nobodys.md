# Bug 1475: the domain of a recursion that counts was nobody's

**Found by** an independent test of the fix of [446](bug-446-an-aggregate-over-a-range-mixes-tenants.md).

**How it showed.** With `o(t, y + 1) :- o(t, y), hi(t, h), y < h, 0 <= count : { c(_, z), z < y }`, one tenant's huge `h` failed the program for all.

**The cause.** The domain's first values are copied from a table with tenants, so the tables from which nothing is copied were not followed. But no row has the values that are counted.

**The fix.** Those are kept. A claim that finds nobody by its values goes to the tenants that have just written to them, or else to all of theirs. So in a load a bystander may be named first, [as elsewhere](../shared-rows.md) where nothing is copied.

**The test.** The case `domain` of `tests/system/programs/test_a_runaway_in_shared_rows_has_a_tenant.py`.
