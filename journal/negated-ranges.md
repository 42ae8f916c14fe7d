# A negated range

**The problem.** `outside(p) :- open(p), !(p = range(8000, 9000)).` derived 8080. A range was a literal of its own that bound a fresh variable, and the negation was pushed down only to the test. So the rule
said "p differs from some number of the range". The same held of `p != range(…)`, `!used(range(1, 5))` and `!(p < range(…))`. The reference evaluator works on the same checked clauses, so 2,000 random programs agreed with it.

**The meaning.** A condition with a range holds for some of its numbers, and so its negation for none. `a != b` is taken as the negation of `a = b`. That departs from Soufflé, but otherwise `p != range(…)` and `!(p = range(…))`
would differ, and nobody who writes the first means "the range has another number".

| option | |
|---|---|
| refuse a range under a negation | A stored program or query would no longer compile, and a rule on ports is the commonest use. |
| `count : { condition } = 0`, always | It needs no change in any evaluator. But it keeps a row for each value of `p`, and in a recursion it is refused unless those values can be bounded beforehand. |
| a negated range as a literal of the plan | It covers only the plain form, and every pass over literals, in two planners, needs a case. |
| **arithmetic for the plain form, `count` for the rest** | Chosen. Three functors, which all evaluators already share, take constant time. A functor has at most three arguments, so a range with a step takes two of them. |

Under `count` a way without a value is left out, which would have made `!(p = 2 * range(0, 1 / 0))` hold, against the rule that an instance without a value derives nothing even under a `!`. And a variable that is written only there would have become
the count's own, and not an error. So each part that has no range is computed outside the count.

**A wrong guess.** The first comparison with clingo failed on `count : { …, !(range(…) != range(…)) }`. The test was wrong: that double negation is a positive range, which within a count has a way for each of its numbers, as it always had.

**The tests.** `engine/tests/language.rs` has cases that were worked out without the front end, for five evaluators, and all steps over the edges of the numbers. `tests/system/language/test_negated_range.py` compares 500 random formulas with clingo.

**What is stored.** The first plan was a line in the changelog. But a new build evaluates the retained history with the new meaning, so a subscriber that resumed would keep its wrong rows, and get diffs against other ones.

| option | |
|---|---|
| keep the old meaning for stored rules | Their answers would stay wrong, and two meanings would live for ever. |
| mark the cursors that the new build signs | `after=acked` has no cursor to look at. |
| begin an epoch at the upgrade | It voids every cursor, of which nearly all are good. |
| **have the cut log remember the last cut of an earlier format** | Chosen. Its state machine tells that from the entries' own encoding, so all replicas agree. An evaluator refuses a start up to there, but only for a query that depends on a negated range in the revision of that cut. |

A stored program that is no longer accepted compiles to a plan with its relations and one rule, which derives an [error](errors-are-rows.md). So the folder opens, the program has a gap, and a revision can mend it.
`tests/system/upgrades/test_changed_meaning.py` opens a folder of 0.5.0 with each case, and with sums that overflow and that did so earlier.
