# Bug 124: a worker that had halted waited for ever for peers that had entered a gap

**Found by.** The simulation.

**How it showed.** In a seed of the simulation with `--workers`, three workers of a copy entered their program's gap at cut 118. The fourth stayed at cut 116 for good, and held the floor.

**The cause.** A worker that outgrows its memory or its work halts, and waits until all the others have. But its last step may already have told them all that they need to finish the cut.
If a gap begins at the next, they enter it without taking another step, and so never halt.

**The fix.** A worker that waits for halts gives the group up if a peer has left the evaluation without one. All then start again from their streams.

**The cost.** That copy loads again.

**The test.** `a_worker_that_has_halted_does_not_wait_for_one_that_has_entered_a_gap` in `program/src/group.rs`. The seed passed with the fix, at the commit at which it had failed.

**A sibling, from reading.** A peer that entered the program's own gap said so only by its first trial, which waits while an input is in a gap too. It now says so at once. No test shows that case.
