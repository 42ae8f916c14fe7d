# Bug 495: a `range` made a row count twice

**Found by** an independent test of the clients and the language.

**How it showed.** `count : { m(vm), open(vm, range(20, 24)) }` gave 2 for one machine with two open ports.

**The cause.** A range binds a hidden variable, which told an aggregate's ways apart like any other. [Earlier work](../negated-ranges.md) took that for right. But the manual of 0.6.0 says that such a literal holds or does not, and that an aggregate goes over its own variables, of which only `_` is hidden.

**The fix.** The number of a range in the body of a `count` or `sum` is left out of its rows, in the plan, the reference evaluator and explanations. A range in the target still gives each of its numbers. `x = range(…)` is planned as before.

To describe the old meaning in the manual would have left wrong answers to those who followed it. So stored rules get the new one, and cursors are treated as for negated ranges. The entries of formats 10 and 11 look alike, so the leader marks its entries until one is applied. Before that cut, an evaluator refuses the cursors of queries that depend on such an aggregate.

**The cost.** Those subscribers get `cursor_gone` once, even where no two numbers could fit, as in `x = 2 * range(…)`. A rule that relied on the old count has to name the number.

**The test.** `tests/system/language/test_a_literal_with_a_range_counts_once.py`. It failed before the fix, and passes with it. `upgrades/test_a_counted_range_changes_its_meaning.py` upgrades from 0.6.0, and `crates/engine/tests/language.rs` has more forms.
