# Bug 1473: a runaway within a sieve was nobody's

**Found by** an independent test of the fix of [446](bug-446-an-aggregate-over-a-range-mixes-tenants.md).

**How it showed.** With `count : { c(k, z), i = range(0, y), i * 3 = z * z }` and over 16 rows of `c`, one tenant's huge `y` failed the program for all.

**The cause.** No shared row was sampled while a sieve ran one side's steps, as the other side's values are missing then. The whole range ran there.

**The fix.** The planner lists the registers that each side lacks, and a claim has the other columns. Only if it would have none is the sample left to a later step.

**The test.** The case `sieve` of `tests/system/programs/test_a_runaway_in_shared_rows_has_a_tenant.py`.
