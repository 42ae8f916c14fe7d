# 80. A restart fails a program that reports 2% of its `memory`

**How it showed.** A program grew by small writes. Once both copies had loaded again it failed, at a cut that had been served, and acknowledged cursors were lost.

**Cause.** An output that is not stored was charged only in the step that made its rows, and so in full only at a load.

**Fix.** The evaluator keeps the size of all rows of such an output, and a step fails if they and the tables are more than the memory together. That is a load's verdict.
The profile and `cutwater_program_memory_bytes` include it.

**Cost.** A program that could not have been loaded now fails at the write that makes it so.

**Left.** A load and a step still count tables a little differently, and so do workers. A program at the very edge of its memory can fail at a load, and the gap can then begin at a served cut.

**Test.** `an_output_that_is_not_stored_fails_as_it_grows_where_a_load_would`, in `engine/tests/delta/memory.rs`.
