# Bug 216: a `range` was enumerated before the test that guards it

**How it showed.** With `answer(s, i) :- span(s, n), most(m), n <= m, i = range(0, n).`, one row of `span` with an `n` of 10¹² failed the program, with and without workers, and ended the same rule as a query. 0.4.0 has it too.

**Found by.** A tester of the language and the evaluators.

**The cause.** Both orders of literals put an atom that shares no bound variable after a range, even if a test waits for that atom.

**A fix, which was undone.** f785382a put the conditions on the row in hand, and the atoms that they wait for, before a range whose bounds vary. A tester found that it harmed ordinary rules.
An atom that the number finds by an interval was taken for a guard, so a query of 0.1 s became quadratic and was ended. And on workers all pairs that passed a guard were held before the range, so a program that had fitted failed for memory.
It also lost the guard where the number was used in a computed key. That is worse than the bug, which gives no wrong answer, so **the bug is open**.

A guard that is applied as a semijoin, by a rewrite of the plan, would hold no pairs. That has not been tried. Nor would it mend `tenant(s), ip(i), i = range(0, 4294967296)`, which enumerates where it could scan `ip`, since no sizes are known.

**The cost.** None.

**The test.** `tests/bugs/open/216_*.py` are expected to fail. `tests/bugs/216_*.py` guard against what that fix broke.
