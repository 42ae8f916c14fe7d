# 44. With workers, one hot key or `range` is a crash loop

**How it showed.** Two workers with 64 MiB joined 12,000 rows of one key. Each grew until the system ended it, started again, and met the same cut.

**Cause.** Memory is checked between steps of the dataflow. Differential dataflow's join makes all pairs of a key in one step, and a `range` made all its numbers.

**Fix.** No step is large now. The join is our own (`engine/src/dataflow/join.rs`), and can yield between any two pairs. Ranges can yield between any two numbers, and a map
once it has made enough symbols (`rule.rs`). To stop emitting in the middle of a step was the other way. It would have left a dataflow with half a result, and
could not have ended the pairs of a key that derive nothing.

**Cost.** A large cut takes more steps, each of about 50,000 rows for an operator. The graph of operators and its messages are the same, so workers of both builds can be in one copy.

**Test.** `no_step_goes_far_beyond_the_memory_for_one_key_or_one_range`, in `engine/src/dataflow/tests.rs`. The cross-check now has operators yield after a few rows.
