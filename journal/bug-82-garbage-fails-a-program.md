# 82. Garbage fails a program at 60% of its memory

**How it showed.** Each cut replaced 1% of a program's texts. It failed though its data never grew, and made no trial until an input changed again.

**Cause.** Symbols were swept only once they had grown by half, or with workers had doubled, whatever memory was left. And a failed step counted as a failed trial of its cut.

**Fix.** Symbols are also swept once garbage may have taken a quarter of the memory that is left: before the step with delta rules, and as soon as the dataflow allows with workers.
A failed step is always followed by one trial from scratch.

**Cost.** A program near its memory sweeps more often. A runaway is tried once more, unless its inputs change first.

**Left.** The heaps of a `min` or `max`, and the indexes of workers, are collected as before. If their garbage fails a step, the program has a gap, which the trial ends.

**Test.** `symbols_that_are_garbage_fail_no_step`, in `engine/tests/delta/memory.rs`. For workers there is only the bug's script.
