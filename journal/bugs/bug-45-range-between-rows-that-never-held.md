# Bug 45: with workers, a `range` runs on pairs of rows that never held together

**Found by.** The review of 0.2.0.

**How it showed.** One transaction moved both ends of a range of three numbers, which were in two relations. The workers enumerated all from the old start to the new end.

**Cause.** A join gives such a pair, and later an update that takes it away. The rule's steps ran on both. They also pass through a relation that needs no distinct, to the next rule.

**Fix.** A row waits before its first `range` until its time is complete, and is added up with the others of that time (`dataflow/src/rule.rs`). That happens
within the same operator, so the graph is unchanged.

**Cost.** Such a rule waits for the other workers' progress once more in each cut, and the rows that wait count as memory.

**Test.** `no_range_is_enumerated_between_rows_that_never_held_together`, in `dataflow/src/tests.rs`.
