# Bug 1027: a generator in the target of a sum counted equal elements apart

**Found by** an independent test of the language.

**How it showed.** `sum json_number(json_each(d, "/Sizes"), "") : { vm(id, d) }` gave 116 for `[8, 8, 100]`, where the manual says that equal elements are one value.

**The cause.** A generator is a range over the places of its members, and in a target the place told the ways apart.

**The fix.** There the member gets a variable, which tells them apart in its place. Two different disks of one size still both count.

**The cost.** Subscribers behind such a rule get `cursor_gone` once, at the upgrade.

**The test.** The case `equal` of `tests/system/language/test_an_expression_keeps_its_meaning.py`. `crates/engine/tests/delta/syntax/` compares random rules with an interpreter of their syntax.
