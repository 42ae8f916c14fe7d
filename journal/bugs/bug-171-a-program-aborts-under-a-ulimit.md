# Bug 171: under a `ulimit` a program aborts again and again, and is never named

**How it showed.** Under `ulimit -d`, a runaway ended with "memory allocation of 4294967296 bytes failed", replayed the same cut, and ended again. So did a healthy program within its quarter of the limit.
It was never named, it held the floor, and deleting rows did not help. 0.3.0 has it too.

**Found by.** A tester of the fixes of queries and programs.

**The cause.** A `ulimit` counts what is mapped, used or not. A table's records grew sixteenfold, from 16 MiB to 256 MiB and to 4 GiB. The allocator took an arena of 1 GiB whenever that just fitted,
which left nothing for the C library's heap. And a large step started a thread for each core, with a stack of 2 MiB.

**The fix.** A node that has such a limit tells the engine and the allocator. Tables then grow by a quarter, arenas are of 32 MiB (there are none below 256 MiB), blocks of over 1 MiB are mapped and unmapped singly, and there is a thread for each 32 MiB of the limit at most.

**The cost.** Under a `ulimit`, large steps have more system calls and page faults, and below 1 GiB they may have fewer threads. That has not been measured. Nothing changes without one.

**The test.** `tests/bugs/171_program_aborts_under_a_ulimit.py`.

## With workers and many readers

**How it showed.** Under a `ulimit`, a program with workers in which 32 rules read one derived relation aborted at each load, and was never named.

**Found by.** A tester's attack on the fix.

**The cause.** A distinct sent all rows of a load in one turn, and each of its readers got a copy that nothing counts.

**The fix.** A stage sends a limited amount in a turn: a quarter of the worker's memory, divided by the number of its operators (`dataflow/stage.rs`). It sends nothing while a `range` after it is behind with the load.
A worker that had been held up then still aborted now and then, as it unpacked all that its link had brought at once, to eight times the size. So an exchange unpacks a limited amount in a turn too.

**The cost.** A large load or step takes more turns. What is yet to be sent is not counted, and is there once.

**The test.** `tests/bugs/171_many_readers_abort_a_worker_under_a_ulimit.py`.
For the exchange, `a_worker_that_was_held_up_unpacks_its_backlog_a_part_at_a_time` in `dataflow/src/tests.rs`.

## Many readers of an input, a join or a negation

**How it showed.** The same aborts, if the rules read an input, or a relation that one join or one negation derives. Also if 64 rules each enumerated a `range`.

**Found by.** A tester's attack on that fix.

**The cause.** Only stages were limited. An input, a join, a range and an exchange each sent a fixed amount in a turn, however many operators did so or got a copy. And the first step had no limit at all.

**The fix.** The limit of a stage is now that of an input, a join and a range too (`Meter::rows_per_turn`), from the first step on. It is at least one message of 1,024 rows.
An exchange cannot have it, as it must keep up with all who send to it. It divides what it unpacks by the number of copies that its readers get (`Circuit::copies`).

**The cost.** A program with many operators and little `memory` takes more steps for a large cut. That has not been measured. In a deep loop each further turn also counts as work. The graph is unchanged.

**The test.** `many_readers_get_their_copies_of_a_load_a_part_at_a_time` in `dataflow/src/tests.rs`, and `tests/bugs/171_many_readers_of_an_input_abort_a_worker.py`, which also takes `join` or `negation`.
