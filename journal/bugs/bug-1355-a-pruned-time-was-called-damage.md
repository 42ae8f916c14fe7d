# Bug 1355: a pruned time was called damage

**Found by** an independent test of the clients and connectors.

**How it showed.** An archiver pruned the records that a slow restore was about to read. That failed with a missing object, and named a last good time that could no longer be restored.

**The cause.** A replay took any missing object for damage.

**The fix.** It first lists the backups again, which are pruned before all else. If the object is before the first, it says that it was pruned. A restore then begins again, up to three times in all.

**The test.** `tests/system/archive/test_a_pruned_time_is_not_called_damage.py`.
