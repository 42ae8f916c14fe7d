# Bug 216: a `range` was enumerated before the test that guards it

**How it showed.** With `answer(s, i) :- span(s, n), most(m), n <= m, i = range(0, n).`, one row of `span` with an `n` of 10¹² failed the program, with and without workers, and ended the same rule as a query. 0.4.0 has it too.

**Found by.** A tester of the language and the evaluators.

**The cause.** Both orders of literals put an atom that shares no bound variable after a range, even if a test waits for that atom.

**The fix.** Before a range whose bounds vary come the conditions on the row in hand that need no number of any range, and all that they wait for (`datalog/src/guard.rs`). An atom that the number finds stays after it.
Delta rules ask for that whenever they would take a range. Workers reorder the body as they wire it, in `CircuitVersion::V2` alone, and the plan is unchanged. So a group that has a worker of 0.4.0 still has the bug.

**The cost.** If such a test passes many rows of a large relation, and a lookup by the range's number would have dropped most rows first, the rule now takes more work: the range is enumerated for each pair.
No answer changes. During an upgrade a copy of 0.4.0 may still fail, or end a query, for such a row.

**What is left.** A rule of over 160 terms and operators keeps its order in delta rules, as it has no other optimization. And `tenant(s), ip(i), i = range(0, 4294967296)` may enumerate where it could scan `ip`, since no sizes are known. Two comparisons do not.
Each ends a query over two or three rows, in `tests/bugs/open/216_a_long_rule_enumerates_a_range_before_its_guard.py` and `tests/bugs/open/216_a_range_is_enumerated_where_an_atom_could_be_scanned.py`, which are expected to fail.
A copy with a worker of 0.4.0 fails in `tests/bugs/earlier/216_a_copy_with_a_worker_of_an_earlier_release.py`, which is run by hand.

**The test.** `a_range_waits_for_the_atom_that_has_its_limit`, in `engine/tests/delta/guards.rs` and in `engine/src/dataflow/tests.rs`, and `tests/bugs/216_a_range_is_enumerated_before_its_guard.py`.
