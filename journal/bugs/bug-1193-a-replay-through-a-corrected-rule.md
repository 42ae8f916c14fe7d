# Bug 1193: a replay through a corrected rule kept a row of 0.8.0

**Found by** an independent test of the upgrade.

**How it showed.** A subscriber acknowledged a cursor. Then a revision brought a rule that 0.8.0 read wrongly, and the subscriber applied its diff without acknowledging it. After the upgrade, the replay had no such diff, so the row stayed.

**The cause.** Only the revision at the cursor was checked for corrected rules. But the earlier release has sent the diffs of every later one too. The checks for negated and counted ranges are the same code.

**The fix.** Every revision from the cursor to the last cut of the earlier format is checked.

**The cost.** Such a subscriber gets `cursor_gone` once, even if it has applied nothing after its cursor.

**The test.** `tests/system/upgrades/test_a_cursor_is_judged_by_the_rules_of_its_time.py`.
