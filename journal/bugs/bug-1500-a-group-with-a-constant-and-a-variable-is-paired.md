# Bug 1500: a query pairs the rows of a group that has a constant and a variable

**Open.** It is what is left of [350](bug-350-a-rank-in-a-constant-group.md).

**Found by** reading the fix of [1472](bug-1472-a-modest-rank-was-dear-for-many-small-groups.md).

**How it shows.** `o(r, v) :- ver(_, r, "prod", v), count : { ver(_, r, "prod", u), u > v } < 1` takes two million rows for one resource with 2,000 versions. So does a constant group beside a recursive atom.

**What was tried.** A modest rank, which ended stored queries with many small groups. Any rank keeps something for each group, and a plan is chosen before any row is seen.

**A way round.** Name the constant once: `ver(_, r, env, v), env = "prod", count : { ver(_, r, env, u), u > v } < 1`.

**The test.** `test_a_large_group_is_not_paired` in `tests/system/quotas/test_the_latest_of_each_resource_fits.py`, which is expected to fail.
