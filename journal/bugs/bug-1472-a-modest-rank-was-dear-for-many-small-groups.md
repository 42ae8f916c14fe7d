# Bug 1472: a modest rank was dear for many small groups

**Found by** an independent test of the fix of [350](bug-350-a-rank-in-a-constant-group.md). No release had it.

**How it showed.** `o(r, v) :- ver(_, r, "prod", v), count : { ver(_, r, "prod", u), u > v } < 1`, over 2,000 resources with one version or two, took up to twice the memory and rows that it had in 0.8.0. So the upgrade ended it.

**The cause.** A modest rank keeps the best numbers of each group, and was also given to groups with a variable. Beside a recursion, such a query even got the usual rank, with its heap and indexes.

**The fix.** Both are paired, as in 0.8.0. That opens [1500](bug-1500-a-group-with-a-constant-and-a-variable-is-paired.md) again.

**The tests.** `tests/system/quotas/test_the_latest_of_each_resource_fits.py`, and `nor_does_one_in_many_small_groups_or_beside_a_recursion` in `engine/tests/delta/intervals.rs`.
