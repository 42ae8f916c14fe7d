# Bug 1190: a folder did not open for its `explain`

**Found by** an independent test of the fixes to the language.

**How it showed.** A program of 0.8.0 had a negated generator within a `count`, behind a view with `explain = true`. `up` and `restore` said that it did not keep tenants apart, and ended.

**The cause.** There were two. A [count of faults](../faults-as-values.md) took its tenant only from an atom of the same body, and within an aggregate there need be none. And a stored network was refused for its `explain` as a new one is.

**The fix.** Such a count gains the symbols in the group of the aggregate that it stands beside. In a stored network, an `explain` that cannot be granted has no effect, whatever the reason. `up` refuses it for a new cluster, and otherwise warns.

**The cost.** Those counts are kept for more groups.

**The test.** `tests/system/upgrades/test_a_negated_generator_in_an_aggregate_keeps_tenants_apart.py`, and the tests of `topology/src/explained.rs`.

## A tenant that only a recursive atom grounds

Such a tenant is not added to the count, as that would need a domain, which may be refused. So the rule still counted as mixing tenants. Now an aggregate's demand, its domains and its rows need no tenant, as they are [shared](../shared-rows.md).
Whether an explanation could show others' rows is still decided by the sources that it reads. The test is `tests/system/programs/test_a_recursion_that_negates_a_generator_has_its_explain.py`.
