# Bug 1047: deadlines belonged to nobody

**Found by** an independent test of programs.

**How it showed.** With `now()` in a rule, one tenant that outgrew `memory` failed the program for all.

**The cause.** The lists of deadlines have no tenant's column, and take eight rows for each distinct time. They counted as common, so no tenant had enough to be named.
Workers had the same mistake: each was charged for a fraction of its lists, as if all held the same, and so could take several times its `memory`.

**The fix.** Their memory and work are those of [the tenants that have the deadlines](../shared-rows.md). A worker is charged in full for whatever follows from its own partition.

**The cost.** A tenant that writes some millions of distinct deadlines at once may now be set aside as slow. A program with workers that fitted only by that fraction needs more `memory`.

**The tests.** `tests/system/programs/test_one_tenants_deadlines_fail_no_program_for_all.py`, and `engine/tests/delta/blame.rs`.
