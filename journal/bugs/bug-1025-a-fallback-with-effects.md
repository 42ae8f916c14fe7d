# Bug 1025: a fallback that was not needed failed a rule, or tripled a sum

**Found by** an independent test of the language.

**How it showed.** `coalesce(x, sum y : b(y))` failed when that sum overflowed, and `sum coalesce(x, range(0, 3)) : a(x)` counted each `x` three times.

**The cause.** Each aggregate and generator was taken out of its expression, as a literal that had to hold for the whole rule.

**The fix.** As for [1024](bug-1024-an-empty-fallback.md). An overflow in a fallback is an error only where the fallback is needed.

**The cost.** Subscribers behind such a rule get `cursor_gone` once, at the upgrade.

**The test.** The cases `unused-sum` and `unused-range` of `tests/system/language/test_an_expression_keeps_its_meaning.py`, and more in `crates/engine/tests/language.rs`.
