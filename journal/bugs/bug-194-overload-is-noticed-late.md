# Bug 194: an overloaded program had writes refused only at a minute of lag

**How it showed.** Small writes that each cost a program 0.2 s came four times as fast. The first `503` came at a lag of 62 s, and not at 3 s. The lag went on to 120 s, and both copies were shown as silent.

**Found by.** The outside check of the promises.

**The cause.** A step took all cuts that had come, as long as their results were small. The program published and reported only between steps, and a refusal takes five reports of a growing lag.

**The fix.** A step also ends with the cut that takes it to 20 million units of work. The rest is then a large step, which runs beside the node's own thread.

**The cost.** None was measured. A backlog of cheap cuts is taken in one step as before.

**The test.** `a_backlog_of_costly_cuts_takes_several_steps` in `program/src/runner.rs`.

## With workers and a deep recursion

**How it showed.** Each write cost a program with two workers 3,000 rounds. It completed no cut for 45 s, and the first `503` came after 68 s.

**Found by.** A tester's attack on the fix.

**The cause.** Workers had up to 64 cuts in flight. In a loop those advance together, so the first was complete only when nearly all were.

**The fix.** The window of cuts in flight is 32,768 divided by the steps that a cut has lately taken, from 2 to 64 (`program/src/window.rs`). It doubles again with each quick cut. The first `503` now comes after 5 or 6 s.
Only to start the cuts of a window together, so that they share their rounds, was tried first, and did not help.

**The cost.** Cuts of over 512 steps overlap less. Where the workers are far apart and every cut is that deep, a program may keep up with fewer of them. That has not been measured.

**What is left.** If many deep cuts come at the same moment after quick ones, up to 64 are in flight once, and the refusal comes only after those. So it is for cuts that are costly in a loop of few steps.
In each case some 800 writes were taken in 25 s, and none refused, at a lag of 24 s. `tests/bugs/open/194_a_costly_loop_of_few_steps_has_no_write_refused.py` is expected to fail, and takes `burst` for the first.

**The test.** `tests/bugs/194_a_deep_recursion_on_workers_has_no_write_refused.py`, and the one in `window.rs`.
