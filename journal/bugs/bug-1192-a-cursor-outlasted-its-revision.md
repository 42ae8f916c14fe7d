# Bug 1192: a cursor that had outlasted its revision kept a row of 0.8.0

**Found by** an independent test of the upgrade.

**How it showed.** A subscriber acknowledged an answer with a row that only 0.8.0 derived. After the upgrade a revision replaced the rule, and the floor passed that revision. The subscriber then resumed with `200`, and no diff deleted the row.

**The cause.** The check for corrected rules looked at the revision of the cursor's cut. Once that was dropped, the oldest one that was kept stood in for it. The checks for negated and counted ranges are the same code.

**The fix.** As the catalog drops a revision, it notes which views were behind a corrected form, and for which cuts. The check asks the catalog, so it also holds after a restart.
To refuse every cursor from before a dropped revision would have needed no new state. But a quiet subscriber keeps its cursor for months, and nearly all of those are good.

**The cost.** The catalog has at most three small records for a view, and drops them with the view or in a restore. A record spans from the first such revision to the last, so a cursor between two of them is refused too.
Revisions that an earlier release has dropped left no record.

**The test.** `tests/system/upgrades/test_a_cursor_is_judged_by_the_rules_of_its_time.py`.
