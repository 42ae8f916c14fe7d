# Bug 1432: a diff counted as held after a restore

**Found by** an independent test of the backups.

**How it showed.** `cutwater_subscription_held` stayed at 1 after a restore, and its alert asked for a release that got `410`.

**The cause.** A subscription keeps its held diffs until a later cursor is acknowledged, and the metric did not look at their epoch.

**The fix.** It does. The subscription still shows `held`, by which a sink knows that it has been read before, and that a snapshot would get round `hold_above`.

**The test.** `tests/system/restore/test_no_diff_is_held_after_a_restore.py`.
