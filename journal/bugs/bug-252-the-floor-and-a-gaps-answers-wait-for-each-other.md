# Bug 252: the floor and a gap's answers can wait for each other

**How it showed.** The logs had no room for the answers before a gap, at cut 96, so an evaluator that had restarted held the floor there. The answers of an earlier gap would have made room once the floor was at cut 63.
But it stayed at 62 for the 120 s of the check. Nothing was lost, and no answer was wrong.

**Found by.** The simulation, in seed 14003372 with `--failures`. It was not shown on real processes.

**The cause,** of which the first half was traced and the second only read. The evaluator waits for the floor. The leader keeps a next floor that it has chosen until that is reached (`Floor::seal`), and had probably chosen one beyond cut 96 while that evaluator was down.

**The fix.** At each step, a choice that a live copy does not allow is lowered to what it does. The lower cut counts as settled if the higher was, and is otherwise asked for. Holds still begin at the highest seal.
To publish whatever is allowed at each cut would have been shorter, but the floor would then rise with every report, and not ten times in a retention. Nor would it help while the higher seal cannot settle.

**The cost.** None.

**The test.** `the_floor_rises_to_what_a_returning_copy_needs_though_a_later_cut_was_chosen` scripts the choice, with the higher seal settled and not. One that expected the seed to fail had passed as soon as the timing changed. So the half of the cause that was only read is what is tested: the whole fault has not been shown again.
