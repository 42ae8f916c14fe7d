# Bug 94: a program's input is not held to its `memory`

**Found by.** The review of 0.2.0.

**How it showed.** A program with 16 MiB and an input of 300 MB took 400 MiB at each trial.

**Cause.** The multiplexer gathers a whole snapshot before it releases any, and the evaluator counted all of a cut before it looked at its memory.

**Fix, of the second half.** The evaluator counts its input in pieces, and takes in no more once its memory is full.

**Fix, of the first.** The multiplexer releases a program's snapshot early, as it does a large cut, and asks for no more of either while the reader has not taken it. Only the net effect of a
snapshot and the deltas after it may count, and a worker cannot take rows back. So such rows wait in `program/src/staging.rs`, and beyond an eighth of `memory` on disk, in buckets that are added up one at a time.

**Cost.** A load of more than that is written and read once more, and needs the room on the program's disk. If an input changes copy within its snapshot, the others send theirs again too.

**Test.** `no_more_of_an_input_is_taken_in_once_the_memory_is_full`, in `engine/tests/delta/memory.rs`.
For the first half: `early_snapshot.story` of the multiplexer, and `only_the_net_effect_of_a_load_counts` in `sim/src/edges.rs`.
