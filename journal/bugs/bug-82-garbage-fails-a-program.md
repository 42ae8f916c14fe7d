# Bug 82: garbage fails a program at 60% of its memory

**Found by.** The review of 0.2.0.

**How it showed.** Each cut replaced 1% of a program's texts. It failed though its data never grew, and made no trial until an input changed again.

**Cause.** Symbols were swept only once they had grown by half, or with workers had doubled, whatever memory was left. And a failed step counted as a failed trial of its cut.

**Fix.** Symbols are also swept once garbage may have taken a quarter of the memory that is left: before the step with delta rules, and as soon as the dataflow allows with workers.
A failed step is always followed by one trial from scratch.

**Cost.** A program near its memory sweeps more often. A runaway is tried once more, unless its inputs change first.

**Test.** `symbols_that_are_garbage_fail_no_step`, in `engine/tests/delta/memory.rs`. For workers there is only the bug's script.

## The rest of a program's garbage

The heaps of a `min` or `max`, vacant records, the rows that a step deletes and the indexes of workers could still fail a step, and give the program a gap.

**Fix.** With delta rules, the verdict is on what a step leaves. If that is too much, tables, heaps and symbols are collected, and it is counted again. Within the step, growth is limited to `memory`, whatever was
there before. This replaces the early sweep. A worker cannot collect its indexes at will. If it has held much since its load, its group loads again, and only a failure at the same cut counts.

**Cost.** A program that is nearly full and then runs away takes up to twice its `memory` for a moment, and a load a quarter more. One at the very edge collects at every step. With workers, a program
that holds more than a sixteenth of its `memory` loads once more before it is named.

**Tests.** `neither_heaps_nor_deleted_rows_fail_a_program_that_fits_from_scratch` in the same file, and the randomised ones in `sim/src/edges.rs`.
