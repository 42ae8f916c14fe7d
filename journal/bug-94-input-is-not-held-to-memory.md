# 94. A program's input is not held to its `memory`

**How it showed.** A program with 16 MiB and an input of 300 MB took 400 MiB at each trial.

**Cause.** The multiplexer gathers a whole snapshot before it releases any, and the evaluator counted all of a cut before it looked at its memory.

**Fix, of the second half.** The evaluator counts its input in pieces, and takes in no more once its memory is full.

**Left.** The snapshot is still gathered whole. To refuse a large one would fail healthy programs at a restart, as a program need not keep every column that it is sent.
Its rows have to be released early, as a cut's are, and that has not been built.

**Cost.** None.

**Test.** `no_more_of_an_input_is_taken_in_once_the_memory_is_full`, in `engine/tests/delta/memory.rs`.
