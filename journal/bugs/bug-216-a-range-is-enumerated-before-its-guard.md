# Bug 216: a `range` was enumerated before the test that guards it

**How it showed.** With `answer(s, i) :- span(s, n), most(m), n <= m, i = range(0, n).`, one row of `span` with an `n` of 10¹² failed the program, with and without workers, and ended the same rule as a query. 0.4.0 has it too.

**Found by.** A tester of the language and the evaluators.

**The cause.** Both orders of literals put an atom that shares no bound variable after a range, even if a test waits for that atom.

**A fix, which was undone.** f785382a put the conditions on the row in hand, and the atoms that they wait for, before a range whose bounds vary. A tester found that it harmed ordinary rules.
An atom that the number finds by an interval was taken for a guard, so a query of 0.1 s became quadratic and was ended. And on workers all pairs that passed a guard were held before the range, so a program that had fitted failed for memory.
It also lost the guard where the number was used in a computed key. That was worse than the bug, which gives no wrong answer.

**What the first fix lacked** was the range's length. No order is right for both a range of 2 and one of 10¹², and the length differs from row to row.

| option | why not |
|---|---|
| a choice at run time, in the engine alone | A query records its reads by a key that is fixed when it is planned, and copies a public view by that key. Workers have no such choice at all. |
| two comparisons and an interval index in place of the range | 40 bytes and a B-tree insertion for each row of the atom, in rules whose ranges are all short |
| the guard as a semijoin, for every range | It reads the guard twice for each row: half as much work again for a range of 2. |
| **two rules, for short and for long ranges** | chosen |

**The fix** (`datalog/src/lower/ranges.rs`). A rule whose range has an atom that could bind its number, or a guard, becomes two. The rule for short ranges is planned as before, and the length costs it no step. The other starts from a relation of
the long ranges that have passed each guard, and reads the atom first. Where the engine reads that atom, it still enumerates if the numbers are fewer than twice the rows. In a program it has that choice for short ranges too.
An atom that the number helps to find, by a key, an equation or an interval, is no guard.

**The cost.** In such a rule, the literals that bind the bounds run twice, and a query reads them twice. On workers, a range of over 65,536 numbers is tested against every row of its atom, however many those are.

That could double a rule's `work`, and fail what had run in 0.5.0. So the two rules are now charged as the costlier of them alone (`Twin` in `engine/src/eval/code.rs`). Making the second free would have left it without a limit.

**Not mended.** Nothing is solved for the number: `ip(i + 1), i = range(0, n)` enumerates, where `ip(x), x - 1 = range(0, n)` does not. Nor does `i < 5` shorten a range.

**The tests.** `engine/tests/delta/ranges.rs` runs nine shapes in shuffled orders as a program, on workers, and as a query of own and of public views. `tests/system/language/test_ranges.py` has the first reports, and what the first fix broke.
