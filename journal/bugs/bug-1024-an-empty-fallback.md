# Bug 1024: `coalesce` lost a row for an empty fallback that it did not need

**Found by** an independent test of the language.

**How it showed.** `coalesce(json_text(d, "/Name"), min a : { alias(id, a) })` gave no row for a machine with a name and no alias.

**The cause.** Each aggregate and generator was taken out of its expression, as a literal that had to hold for the whole rule.

**The fix.** Within a `coalesce`, such a literal holds once where it is not needed. [The design](../faults-as-values.md) says how. The mirror case is mended too: a generator in the first argument that meets a missing or malformed member now falls back.

**The cost.** Subscribers behind such a rule get `cursor_gone` once, at the upgrade.

**The test.** The cases `least` and `each` of `tests/system/language/test_an_expression_keeps_its_meaning.py`. `crates/engine/tests/delta/syntax/` compares random rules with an interpreter of their syntax.
