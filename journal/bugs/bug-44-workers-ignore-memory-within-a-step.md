# Bug 44: with workers, one hot key or `range` is a crash loop

**Found by.** The review of 0.2.0.

**How it showed.** Two workers with 64 MiB joined 12,000 rows of one key. Each grew until the system ended it, started again, and met the same cut.

**Cause.** Memory is checked between steps of the dataflow. Differential dataflow's join makes all pairs of a key in one step, and a `range` made all its numbers.

**Fix.** No step is large now. The join is our own (`dataflow/src/join.rs`), and can yield between any two pairs. Ranges can yield between any two numbers, and a map
once it has made enough symbols (`rule.rs`). To stop emitting in the middle of a step was the other way. It would have left a dataflow with half a result, and
could not have ended the pairs of a key that derive nothing.

**Cost.** A large cut takes more steps, each of about 50,000 rows for an operator. The graph of operators and its messages are the same, so workers of both builds can be in one copy.

**Test.** `no_step_goes_far_beyond_the_memory_for_one_key_or_one_range`, in `dataflow/src/tests.rs`. The cross-check now has operators yield after a few rows.

**A later attack on the fix** found two more ways for one `range` to take any amount of memory, both by a long symbol, which is one word in the dataflow.
An output encoded its text for each row, and a `min` or `max` copied it for each group: 400 rows took 400 MiB of a worker with 16. An output is now charged
for its texts as its rows arrive, and a worker that outgrows its memory neither sends that step's messages nor encodes its result. The groups share one copy.
The cost: the texts of a worker's outputs count against `memory`, as those of an output that is not stored do without workers. The tests are in `engine/tests/peaks.rs`.

The exchange had the same fault: a symbol of 64 KiB filled a packet, so each row went with a copy. A packet's longest value no longer counts towards its size.
Rows with two such symbols were still copied each, in one step. Now the most that one row has added does not count, the exchange yields once it has copied 2 MiB, and the rows that wait count as memory
and the copied bytes as work. The cost: a large cut of long symbols takes more steps. The test is `rows_with_two_long_symbols_are_sent_a_few_at_a_time`.

It also ran a copy whose three workers were of both builds, through a rolling upgrade under writes, and compared its answers with a plain evaluation. They agreed.
