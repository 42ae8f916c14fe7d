# Bug 158: with workers, a `sum` at 6% of its `memory` failed for good at a restart

**Found by.** A tester of the fixes of queries and programs.

**How it showed.** A sum over the pairs of each group had grown by small writes. After a restart, or a bad row that was deleted again, it stayed failed. With its folders lost, a served cursor was void.

**The cause.** An aggregate kept each distinct update of a time until that was complete. A load has those of all writes at once: 69 MB for a state of 0.5 MB.

**The fix.** Counts and sums add up the waiting updates of each group as they come (`Stage::absorb`). Its sibling: the pairs of a join waited likewise before a `range`. In a load they all hold, so they are now enumerated as they come.
The tester's variant without a fault still fails, rightly: from its 110th write on the products exceed 2³⁰, and each takes an entry of the dictionary for as long as its pair exists.

**The cost.** None was measured.

**The test.** `a_load_needs_no_room_for_all_the_pairs_…` in `engine/src/dataflow/tests.rs`.
