# Bug 1471: a sieve ran steps that the join was spared

**Found by** an independent test of the fix of [1050](bug-1050-elements-were-paired-with-every-row.md). No release had it.

**How it showed.** A query joined alerts with policies, kept the findings that are "high", and only then paired each policy's resources with its actions. With no such finding it was cheap in 0.8.0. Now it exceeded its `work`.

**The cause.** A sieve ran each side's steps without the other's tests, and the planner guessed which steps were cheap enough for that. It took a document's members to be few.
Of the same kind: a sieve parsed long documents behind such a test, went through long texts for a second bound, and had no memo. And its work came on top of that of the pairs.

**The fix.** A sieve runs only the steps that the join would have come to, and a join is charged for its sieves or for its pairs, whichever is more. [The design](../joins-on-computed-values.md#never-dearer-than-the-pairs) has the bound, and what it costs.

**The tests.** `tests/system/quotas/test_a_sieve_multiplies_no_arrays_that_a_filter_spares.py`. In `engine/src/eval/join/sieves/tests.rs`, no step of a random rule may be charged more with sieves than without, and chosen rules have dear steps behind a test.
