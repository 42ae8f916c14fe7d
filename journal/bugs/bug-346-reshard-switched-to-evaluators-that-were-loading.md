# Bug 346: reshard switched to evaluators that were loading

**Found by** an independent test of the operator's tools.

**How it showed.** While one tenant's queries ran away, `reshard` returned at once, and another tenant's diffs took 32 s.

**The cause.** A new evaluator counted as ready if it lagged by little more than the worst present one. A lag is that of the slowest tenant, so one tenant excused the rebuilding of all. The mover judged a moving copy's substitute in the same way.

**The fix.** An evaluator that reports that it is rebuilding stands in for no other: not in a `reshard`, a drain or a move for balance.

**The cost.** Those wait until the slowest tenant has been rebuilt, or its queries have failed.

**The test.** `tests/system/hosts/test_reshard_switches_only_to_evaluators_that_have_caught_up.py`.
