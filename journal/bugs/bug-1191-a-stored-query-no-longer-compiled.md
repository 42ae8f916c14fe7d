# Bug 1191: a stored query with many `coalesce`s no longer compiled

**Found by** an independent test of the fixes to the language.

**How it showed.** A query of 0.8.0 that added up 31 terms like `coalesce(sum …, 0)` was "too large to compile" after the upgrade.

**The cause.** The literals that [keep faults](../faults-as-values.md) had raised the budget of lowering, but not that of the rules of errors, which repeat them.

**The fix.** That budget follows from the raised one.

**The cost.** Such a text may take longer to compile before it is refused.

**The test.** `tests/system/upgrades/test_a_stored_query_with_many_coalesces_still_compiles.py`, and `a_long_sum_of_aggregates_that_fall_back_compiles`.
