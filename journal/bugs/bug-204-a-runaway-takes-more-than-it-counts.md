# Bug 204: one bad row makes a program's process take nearly three times its `memory`

**How it showed.** A program with `memory = "200MiB"` counted 137 MiB, and met a row that gave a `range` no end. Each copy's process took 550 to 575 MiB for a moment, where 0.2.0 took 280. With 800 MiB it took 1,951. No answer was wrong.

**Found by.** The outside check of the promises.

**The cause.** Since [bug 82](bug-82-garbage-fails-a-program.md) a step may count `memory` more than it held, here 337 MiB. The rest is not counted. The trial that follows counts 250 MiB and takes 510, after all of the step's has been given back, so nothing leaks. By reading, it is the buffers of a parallel join, and both the old and the new array while a table doubles.

**The fix.** At first none was built. To count those would make a verdict depend on the threads and on a table's past, so that copies could disagree, and a program that has fitted could fail after a restart. To take back the step's margin would bring back bug 82, which is worse.
Both causes went with [batch joins](../batch-joins.md): a join holds one batch for each step, and a large array grows without being copied.

**The cost.** None.

**The test.** `test_its_process_takes_at_most_twice_its_memory` in `tests/system/programs/test_runaways.py`.
