# Bug 1140: `now() - strlen(1)` in a query ended the gateway

**Found by** reading the expansion of rules, for bug 1024.

**How it showed.** Any tenant's registration of such a query made the gateway panic.

**The cause.** The offset of `now()` is folded to a constant before the rule is typed, and folding applied any functor to any numbers.

**The fix.** Folding leaves a functor of symbols alone, so the check of types reports it.

**The test.** `test_a_constant_of_the_wrong_type_beside_the_time_is_refused` in `tests/system/language/test_an_expression_keeps_its_meaning.py`, and more functors in `crates/datalog/tests/hostile.rs`.
