# Bug 448: a restarted copy followed a runaway, and all tenants waited

**Found by** an independent test of the fix of [bug 441](bug-441-a-runaway-during-a-trial.md). 0.6.0 has it too.

**How it showed.** One of two copies was killed during a tenant's turn, or during its return. Another tenant had no answer after 60 s, and `status` named nobody.
After a small write the others were served, but the restarted copy stayed silent.

**The cause.** A copy that starts replays the cuts so far without turns, and ignores the other's delay, as it may have served them. The leader waited for every copy that it heard.
A small step ran on the node's own thread, which then heard of no gap.

**The fix.** A copy that has not stopped 4 s after a heavy delay counts as silent, so the gap begins unless the cut has a [permit](../permits.md). That is as safe as for a silent copy, which may be doing the same.
A program with turns replays on a worker thread, and so leaves the runaway when it hears of the gap.

**The cost.** Each step of such a replay passes to another thread. What is left is [bug 451](bug-451-a-runaway-that-every-copy-replays.md).

**The tests.** The slow `tests/system/programs/test_a_runaway_waits_alone_though_a_copy_restarts.py`, which was seen to fail before the fix, and `a_copy_that_does_not_stop_for_a_heavy_delay_comes_to_count_as_silent` in `control/src/gaps.rs`.
