# Bug 393: a partial cursor's gap answers were dropped early

**Who found it.** The simulation, at seed 771103986 of `--columns` on 0885b619.

**How it showed.** One tenant waited for long, and another had a short gap. The operator's evaluators lost their disks when the floor was within the short one. An acknowledged cursor with `partial=ok` then got `410`.

**The cause.** The answers from before a gap were dropped once it had been over for four times its length, as the history had them too. That is enough for a plain watch, which has no cursor within a gap.
A partial watch has, and an evaluator that starts there has only those answers. It took the older ones of the long gap for them, and so dated the short gap back over the cursor.

**The fix.** The answers from before a single tenant's gap stay until the floor has passed all of it. They may still be refused for a quota, so a cursor no longer counts as within a gap if its own saved answers have that tenant.

**The cost.** The operator's answers at each short gap take the logs' room for a retention. If that is full, later gap answers wait for it, as before.

**The test.** `a_cursor_outlasts_evaluators_that_start_within_a_gap_that_is_long_over`, in `sim/src/partial/tests.rs`, failed before the fix. The second half of the fix was checked only by the seed, which passes with it alone.
It has not been tried on real processes.
