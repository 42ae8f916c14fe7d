# Bug 1197: an aggregate in a fallback that was not needed was worked out

**Found by** an independent test of the fixes to the language.

**How it showed.** `coalesce(json_number(d, "/total"), sum i : { i = range(0, n) })` failed at a quota for a row with `total` and a large `n`.

**The cause.** Only a bare generator was told that its fallback was not needed.

**The fix.** The demand of such an aggregate leaves out the groups that no fallback needs. They get a default, which nothing reads. To put the flag into the group would have been exact, but in a recursion it needs a domain, and stored rules might have been refused.

**The cost.** A demand may hold too much. So the aggregate is still worked out if it takes no variable from its rule, or if a recursion decides whether it is needed. So is one without a generator, whose malformed values are then counted.

**The test.** `tests/system/language/test_an_aggregate_in_an_unneeded_fallback_has_no_effect.py`, and `a_fallback_that_is_not_needed_runs_no_range_of_its_aggregate`.
