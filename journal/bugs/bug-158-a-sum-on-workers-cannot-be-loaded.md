# Bug 158: with workers, a `sum` at 6% of its `memory` failed for good at a restart

**Found by.** A tester of the fixes of queries and programs.

**How it showed.** A sum over the pairs of each group had grown by small writes. After a restart, or a bad row that was deleted again, it stayed failed. With its folders lost, a served cursor was void.

**The cause.** An aggregate kept each distinct update of a time until that was complete. A load has those of all writes at once: 69 MB for a state of 0.5 MB.

**The fix.** Counts and sums add up the waiting updates of each group as they come (`Stage::absorb`). Its sibling: the pairs of a join waited likewise before a `range`. In a load they all hold, so they are now enumerated as they come.
The tester's variant without a fault still fails, rightly: from its 110th write on the products exceed 2³⁰, and each takes an entry of the dictionary for as long as its pair exists.

**The cost.** None was measured.

**The test.** `a_load_needs_no_room_for_all_the_pairs_…` in `dataflow/src/tests.rs`.

**A later attack**, by a tester of the fixes of queries and programs, found that only the pairs of a loop's round 0 were enumerated as they came. Those of later rounds took 140 MB for a state of 1.8 MB.
A sibling: so did the pairs of a join that another rule enumerates. Now the circuit knows whose rows are *final* in a load, and those never wait (`dataflow/rule.rs`). An operator that is behind with them pauses the joins and ranges
before it, and the worker's input. That costs a load with a `range` more steps; no time was measured. The test is `a_load_needs_no_room_for_the_pairs_of_a_later_round_or_of_another_rule`.
The rows that a negation or a count leaves are not final, and to enumerate them at once could run away on one that does not hold (`a_load_enumerates_no_range_for_a_row_that_it_takes_back`).
They wait once, in a `Consolidate` that rules share, and not in each rule (`a_load_needs_no_room_for_what_a_negation_leaves_…`), unless the rule filters them first: see the third attack on bug 159.
