# Bug 1021: a read ignored its argument in an aggregate's target

**Found by** an independent test of the language.

**How it showed.** `min cat(user, "/", d) : { doc(_, user, d) }` gave another user's document, whatever `user` was.

**The cause.** A parameter is compiled as a variable. One that is in a target, and that the aggregate's body grounds, is the aggregate's own, so it ranged over all values.

**The fix.** Scopes know which variables are parameters, and keep those in the group at every depth.

**The test.** `tests/system/reads/test_a_parameter_is_a_constant.py`. `crates/engine/tests/delta/syntax/` compares random rules with an interpreter of their syntax, each with a parameter and with a constant.
