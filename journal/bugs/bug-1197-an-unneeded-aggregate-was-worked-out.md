# Bug 1197: an aggregate in a fallback that was not needed was worked out

**Found by** an independent test of the fixes to the language.

**How it showed.** `coalesce(json_number(d, "/total"), sum i : { i = range(0, n) })` failed at a quota for a row with `total` and a large `n`.

**The cause.** Only a bare generator was told that its fallback was not needed.

**The fix.** The demand of such an aggregate leaves out the groups that no fallback needs. They get a default, which nothing reads. To put the flag into the group would have been exact, but in a recursion it needs a domain, and stored rules might have been refused.

**The cost.** A demand may hold too much. So the aggregate is still worked out if a recursion decides whether it is needed, as its rows must be complete before that recursion runs.

**Two more forms.** An aggregate that pairs its rows with those of its rule, as `count : { a(m), m > n }` does, now has the flag in its demand too. In a query, one with a range and no group gets a demand without columns, which is one more rule.

**What is left. The bug is open** for the recursion, and for an aggregate without a group in a program or a query with parameters. That demand would be a relation of no tenant in the one, and a scan in the other.
An aggregate without a generator that needs no demand is worked out as well, and its malformed values are counted. A demand for that would cost rules that always need it a row for each group.

**The test.** `tests/system/language/test_an_aggregate_in_an_unneeded_fallback_has_no_effect.py`, and `a_fallback_that_is_not_needed_runs_no_range_of_its_aggregate`.
