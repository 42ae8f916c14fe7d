# Bug 46: an evaluator waits for ever for a program that has been collected

**Found by.** The review of 0.2.0.

**How it showed.** A copy of a query evaluator heard of a revision that added a program to a view, and was paused before it had any row of that.
The next revision removed the program, and it was collected. The copy then waited for it for good, so the floor stood still and no revision came into force.

**Cause.** A view checked that the relations which it follows still exist, but not those that its pending difference gains.

**Fix.** It checks those too, at each new catalog. If one is gone, the evaluator stops, and starts again at the floor.

**Cost.** None.

**Test.** `an_evaluator_does_not_wait_for_a_program_that_has_been_collected`, in `crates/sim/src/stalls.rs`. On 4162ba9, seeds 7005608 and 7033259 of `--hosts`
fail without this change and that of [47](bug-47-no-trial-after-early-rows.md), and pass with the two alone.
