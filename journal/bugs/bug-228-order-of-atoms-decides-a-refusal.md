# Bug 228: the order of two recursive atoms decides whether a rule with an aggregate is refused

**How it showed.** `answer(x, n + 1) :- answer(n, _), answer(x, n), before = count : { stop(y), y < n }, before < 3.` was taken. With the two atoms swapped it got `400`, though the order of literals is said never to matter.
No answer was wrong. Every version before 0.6.0 has it.

**Found by.** A tester of the core, with random programs whose bodies were shuffled.

**The cause.** Of the recursive columns that hold a variable which the aggregate needs, `approximate` in `datalog/src/lower/domains.rs` kept the first, whether or not its domain could be bounded.

**The fix.** If a domain cannot be bounded, the text is lowered again, and that column is used only where no other will do. If it is used all the same, the one that asked for it is avoided next.
A text that was taken before has the plan that it had, as the first attempt is the same. If no attempt succeeds, the first refusal is shown.
A gateway now takes texts that an evaluator of an earlier version cannot compile, so this had to wait for a version that never runs beside those.

**The cost.** A text that is refused for this reason is lowered once more for each column that is tried. All attempts share one budget.
The search is greedy: it does not try every set of columns.

**The test.** `no_order_of_a_recursive_rules_literals_is_refused_if_another_is_taken`, in `crates/engine/tests/language.rs`, gives all 120 orders of one rule to every evaluator.
