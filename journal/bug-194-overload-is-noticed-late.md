# Bug 194: an overloaded program had writes refused only at a minute of lag

**How it showed.** Small writes that each cost a program 0.2 s came four times as fast. The first `503` came at a lag of 62 s, and not at 3 s. The lag went on to 120 s, and both copies were shown as silent.

**Found by.** The outside check of the promises.

**The cause.** A step took all cuts that had come, as long as their results were small. The program published and reported only between steps, and a refusal takes five reports of a growing lag.

**The fix.** A step also ends with the cut that takes it to 20 million units of work. The rest is then a large step, which runs beside the node's own thread.

**The cost.** None was measured. A backlog of cheap cuts is taken in one step as before.

**The test.** `a_backlog_of_costly_cuts_takes_several_steps` in `compute/src/program/runner.rs`.
