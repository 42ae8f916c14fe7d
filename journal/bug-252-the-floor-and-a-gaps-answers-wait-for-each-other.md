# Bug 252: the floor and a gap's answers can wait for each other

**How it showed.** The logs had no room for the answers before a gap, at cut 96, so an evaluator that had restarted held the floor there. The answers of an earlier gap would have made room once the floor was at cut 63.
But it stayed at 62 for the 120 s of the check. Nothing was lost, and no answer was wrong.

**Found by.** The simulation, in seed 14003372 with `--failures`. It was not shown on real processes.

**The cause,** of which the first half was traced and the second only read. The evaluator waits for the floor. The leader keeps a next floor that it has chosen until that is reached (`Floor::seal`), and had probably chosen one beyond cut 96 while that evaluator was down.

**The fix.** None has been tried, and **the bug is open**. The leader could raise the floor as far as it is allowed to, short of the cut that it has sealed.

**The cost.** None.

**The test.** There is none yet. One that expected that seed to fail passed as soon as the timing changed, and was removed. The fault has to be scripted.
