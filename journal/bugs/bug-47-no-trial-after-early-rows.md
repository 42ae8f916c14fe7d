# Bug 47: a failed program never tries again, if the rows that mend it were released early

**Found by.** The review of 0.2.0.

**How it showed.** On 4162ba9, seed 7214422 of `--hosts` with the feature `cramped`: a program stayed in its gap after its input had been mended.

**Cause.** A copy makes a trial when its inputs have changed, and saw a change only in the rows that come with a cut's end. One chunk always stays for
that, but where an input's gap begins or ends it is the mark, which the inlet takes out.

**Fix.** Rows that were released early count as a change of their cut, unless they are withdrawn.

**Cost.** None.

**Test.** `a_failed_program_tries_again_although_the_rows_that_mend_it_were_released_early`, in `crates/sim/src/stalls.rs`. On 4162ba9 the seed passes with
this change and that of [46](bug-46-evaluator-waits-for-a-collected-program.md) alone.
