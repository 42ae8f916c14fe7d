# Bug 205: the end of a gap held an idle tenant to less than its highest quota

**How it showed.** While a query waited for a failed program, `rows` went from 200 to 1,000 and back. At the mend the query had 600 rows, and was ended. The limits allow a rebuild the highest quota that the tenant has had,
the preview had foretold its diff, and a copy of the evaluator that had restarted would have let it pass.

**Found by.** `tests/hunt/previews.py`, which compares previews with applies.

**The cause.** A tenant's engine remembers the highest budget that it has been given, and is given one only when the tenant has something to do. So it missed a revision that came and went in between.

**The fix.** Whenever a tenant takes the quotas of a later revision, it also takes the highest of all earlier ones, as a new tenant does (`query/src/revisions.rs`).

**The cost.** None.

**The test.** `tests/bugs/205_idle_tenant_misses_its_highest_quota.py`.
