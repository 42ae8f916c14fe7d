# Bug 350: the first k of a group that a constant names are quadratic in a query

Open. A fix was built and undone.

**Found by** an independent test of the core.

**How it showed.** One write of 6,000 scores ended this query at the default quota `rows`, though its answer has three. As a program, the same rule fits into 16 MiB.

    q(vm) :- score("red", vm, s), count : { score("red", _, t), t > s } < 3.

**The cause,** by reading. A query is compiled as a template, with another placeholder for each literal (`datalog/src/shape/mod.rs`). So `lower/ranks.rs` does not see that both atoms have one group, and every row is paired with every row.
`fits_any_constants` falls back on the real text only if a rank was found.

**What was built** (4227c393). Two placeholders counted as one group. So a rank was found in the template, and each such text was compiled by itself, with its true constants.

**Why it was undone.** An independent test of the fix stored 600 such queries, each for a group of four rows. They fit 4 MiB under 0.6.0, and the first write after the upgrade ended 141.
The relations and code of a rank take more than pairing a few rows does. To end stored queries is worse than this bug, which has a way round.
A plan is chosen before any row is seen, so a fix needs a rank that is no dearer for a small group.

**A way round.** Use one variable in both atoms, and add `team = "red"`.

**The tests.** `tests/system/language/test_the_first_k_of_a_group_that_a_constant_names_are_cheap.py` is expected to fail. `tests/system/quotas/test_many_small_ranks_fit.py` has the case that the fix broke.
