# Bug 159: with workers, a program at 88% of its `memory` never recovered from a bad row

**Found by.** A tester of the fixes of queries and programs.

**How it showed.** The row was deleted, so the input was what had been served. Every trial failed for memory.

**The cause.** A load also counts all updates that wait for its end, before a distinct or a `range`. A step has only its own.

**The fix.** In a load those may take as much as `memory` again. What the load leaves is judged as before.

**The cost.** A worker may count twice its `memory` while it loads.

**The test.** `tests/bugs/159_trial_on_workers_never_fits.py`.

**A later attack**, by the same kind of tester: 16 rules with a `range` over one input each held all of it until the load's end, so a program at 38% of its `memory` never recovered.
Such rows no longer wait: see the later attack on bug 158. The test is `a_load_needs_no_room_for_its_input_in_each_rule_with_a_range` in `dataflow/src/tests.rs`.

**A third attack**, by a tester of the fixes of queries and programs, found a regression. The `Consolidate` of that fix came before a rule's filters, so all updates of a relation with a count or a negation waited there,
in every transaction, where only those that passed had waited before. A program at 57% of its `memory` failed at each write of one row, and one with three such relations never recovered from a bad row.
Now a rule that tests or computes anything before its `range` has no `Consolidate`, as before that fix (`make_final` in `dataflow/wiring.rs`). The test is `only_the_rows_that_pass_a_filter_wait_for_a_range`.

## With a filter before the `range`

**How it showed.** In a load the rows of such a relation that passed still waited once in each such rule, so a program that had fitted could fail to load again.

**The cause.** Which way holds fewer depends on the rows, and the circuit is wired without them.

**The fix.** The rules share a *sieve*, which passes a row if any of their filters does (`Circuit::sifted`), and one `Consolidate` after it. So a row waits once at most, and only if it would have waited before.

**The cost.** Such filters are evaluated twice for the rows that pass one of them, which counts as work. A copy that still has a worker of 0.4.0 is wired as before.

**The test.** `a_load_needs_no_room_for_what_a_negation_leaves_in_each_rule_with_a_filter_and_a_range`, which was expected to fail, and `rules_that_share_their_waiting_rows_each_keep_their_own_filter`.

**Still open** in such a copy, as [bug 188](bug-188-counts-of-derivations-wrap-on-workers.md) is. No script shows it for this bug.
