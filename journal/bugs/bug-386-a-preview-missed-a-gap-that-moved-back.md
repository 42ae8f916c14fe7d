# Bug 386: a preview counted from within a gap that had moved back

**Who found it.** `test_the_query_that_is_listed_is_the_one_that_has_grown_most_during_the_failure` had once listed the other query. On one core of a busy machine, 18 of its 36 runs failed.

**How it showed.** A preview of the mend, right after a program's failure, counted a query's whole answer as inserted: 61 rows, where the revision inserts one. Or it only guessed which query would be ended. The next preview was right.

**The cause.** While a copy is silent, the gap is first logged at a later cut. It moves back to the failing one once the other copy has replayed that. The preview asked for the rows before the later cut, waited for the replay,
and was told that they are within a gap. It took that for a cut which the streams have dropped.

**The fix.** A preview that has met a failure asks for the failures again at its end, and starts over if a gap has moved back (`examiner/src/preview/gaps.rs`).

**The cost.** One more request for the status, and then a second evaluation.

**The test.** `test_a_diff_is_from_before_the_failing_cut_while_a_copy_is_silent` pauses a copy, and was seen to fail with ccd38e1d. The unsteady test is unchanged.
