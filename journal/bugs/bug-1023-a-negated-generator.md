# Bug 1023: a negated generator derived a row for a malformed value

**Found by** an independent test of the language.

**How it showed.** `"Owner" != json_keys(d, "/Tags")` held for a document that was cut off. So did `!r(range(0, 3) / x)` where `x` is 0, and `!match` with a bad pattern.

**The cause.** The negation is `count : { … } = 0`, and a count leaves out a way that has no value.

**The fix.** A second count, of the ways that are malformed, must be 0 too. A missing member is still passed over, so a machine without `Tags` has no owner. [The design](../faults-as-values.md) has the options.

**The cost.** Such a rule parses a document again where the negation holds. Subscribers behind such a rule get `cursor_gone` once, at the upgrade.

**The test.** `tests/system/language/test_an_expression_keeps_its_meaning.py`, and `tests/system/upgrades/test_expressions_regain_their_meaning.py`. `crates/engine/tests/delta/syntax/` compares random rules with an interpreter of their syntax.
