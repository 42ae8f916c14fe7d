# Bug 1026: `coalesce` did not pass over a sum that overflowed

**Found by** an independent test of the language.

**How it showed.** `coalesce(sum b : { disk(vm, _, b) }, -1)` failed the program for two disks of 2^62 bytes.

**The cause.** Each aggregate and generator was taken out of its expression, as a literal that had to hold for the whole rule. There it looked like any sum that nothing guards.

**The fix.** Such an aggregate holds for every group, and gives its fault beside its result. That includes an overflow in its target, its body or a key that is computed outside it. [The design](../faults-as-values.md) says how.

**The cost.** An aggregate with arithmetic in it is joined once more for each way in which that can overflow. Nested in one another, such aggregates double with each level, and are refused at a depth between 9 and 15. Subscribers behind such a rule get `cursor_gone` once, at the upgrade.

**The test.** The cases `total` and `target` of `tests/system/language/test_an_expression_keeps_its_meaning.py`. In `tests/system/upgrades/test_expressions_regain_their_meaning.py`, a program that had failed so comes back.
