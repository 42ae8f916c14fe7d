# Bug 350: the first k of a group that a constant names were quadratic in a query

**Found by** an independent test of the core.

**How it showed.** One write of 6,000 scores ended this query at the default quota `rows`, though its answer has three. As a program, the same rule fits into 16 MiB.

    q(vm) :- score("red", vm, s), count : { score("red", _, t), t > s } < 3.

**The cause,** by reading. A query is compiled as a template, with another placeholder for each literal (`datalog/src/shape/mod.rs`). So `lower/ranks.rs` does not see that both atoms have one group, and every row is paired with every row.
`fits_any_constants` falls back on the real text only if a rank was found.

**A fix that was undone** (4227c393). Two placeholders counted as one group. So a rank was found in the template, and each such text was compiled by itself, with its true constants.

**Why.** An independent test of the fix stored 600 such queries, each for a group of four rows. They fit 4 MiB under 0.6.0, and the first write after the upgrade ended 141.
The relations and code of a rank take more than pairing a few rows does. To end stored queries is worse than this bug.
A plan is chosen before any row is seen, so a fix needs a rank that is no dearer for a small group.

**The fix.** Such a text is compiled by itself, and gets a *modest* rank. The usual one keeps a heap and interval indexes of the whole view. This one takes the best k + 1 numbers of the demand, which the query held already, and pairs only those with the group.
It adds no index and no search of a view. Its code is free, as that which finds errors is. If the constants differ, or the text would exceed a limit, the template serves as before.

| rows in the group | bytes for the pairs | for the modest rank, before its code was free |
|---|---|---|
| 0 | 4,128 | 5,780 |
| 4 | 5,380 | 7,302 |
| 9 | 8,260 | 8,112 |
| 11 | 9,846 | 8,436 |

With free code it takes no more than the pairs at any of these sizes.

**The cost.** A change of the first k reads the group, as any change did before. Such queries no longer share a plan. A group has up to k + 1 more rows.
A group with a variable beside its constant is still paired ([1500](bug-1500-a-group-with-a-constant-and-a-variable-is-paired.md)).

**The tests.** `tests/system/language/test_the_first_k_of_a_group_that_a_constant_names_are_cheap.py`, `tests/system/quotas/test_many_small_ranks_fit.py`, and three in `crates/engine/tests/delta/intervals.rs`.
