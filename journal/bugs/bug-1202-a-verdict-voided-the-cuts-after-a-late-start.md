# Bug 1202: a verdict voided the cuts after a late start

**How it showed.** One copy started late and served a tenant, which acknowledged a cursor. Its twin then came to a cut that the first had left out, and failed the query there. The cursor got `410`.

**Found by** an independent test of the fix for [1040](bug-1040-a-storm-killed-a-shard-for-good.md). No release had it.

**The cause.** A late start told the registry nothing. So the twin logged a gap from that cut until a trial had ended it, which covered all that the first copy had served.

**The options.**

1. A [lead](../forks-and-verdicts.md) that spares all queries at those cuts. A query may run away there, and would have to be evaluated all the same. Not built.
2. Recompute the answer at a cursor within the gap. The diffs that were served would be merged. Not built.
3. **A *pass*: a lead with no lagging view, which spares nothing but ends a gap.** Whoever claims a cut within it gives the query a gap up to the pass's last cut, and proposes no verdict. There the query starts again, and is judged as at the late start. **Taken.**

**The cost.** At a late start each tenant waits for one write to the registry, which full logs take too. A copy writes no manifest at a cut within such a gap.

**A copy that stalled between its claim and its verdict** still voided those cuts, as a claim barred a pass. Now only a verdict does, and the registry refuses a verdict within a pass. The copy that had proposed it ends, and learns of the pass as it replays.
To have it close its gap in place would leave it a longer gap than any replay has, with acknowledged cursors within.

A verdict that is logged just before the pass stands. The late copy may then serve a cut of that gap before the registry's stream has brought it the verdict, but no such cursor can be acknowledged once the gateway's lookup has the verdict.

**The tests.** `tests/system/memory/test_a_cursor_after_a_late_start_outlasts_the_twins_verdict.py`, and `a_failure_at_a_cut_that_was_passed_over_takes_back_no_later_one`, which has a planted bug. So has `a_copy_that_stalls_between_its_claim_and_its_verdict_takes_back_no_cut_after_a_pass`.
