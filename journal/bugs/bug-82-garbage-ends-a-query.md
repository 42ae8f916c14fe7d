# Bug 82: garbage ended a query at 40% of its quota

**Found by.** The review of 0.2.0.

[Programs](bug-82-garbage-fails-a-program.md) have an entry of their own.

**How it showed.** Each cut replaced 1% of the values under a `max`. The query was ended though its data never grew.

**Cause.** The verdict counted the memory that was taken at any moment: the tombstones of heaps, vacant records, symbols that waited for a sweep, and the rows that a later query was about to give up.

**Fix.** The verdict comes once all queries have run, and counts what their present rows need (`tenant/src/verdict.rs`). Symbols are swept before any query is ended.
Those that have grown most end first. Until then the meter only stops a runaway.

**Cost.** Within a cut a full tenant can take 2¼ times its quota, and between cuts its garbage counts against nothing: at most as much again for tables, and twice as much for heaps.

**Tests.** `the_garbage_of_a_heap_counts_against_nothing` and the two after it, in `engine/tests/delta/rebuilds.rs`.
