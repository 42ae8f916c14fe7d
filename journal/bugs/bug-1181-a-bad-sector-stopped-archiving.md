# Bug 1181: one old record with a bad sector stopped all archiving

**Found by.** An independent test of the archive's fixes.

**How it showed.** An archiver that became active logged `Input/output error; trying again` for ever.

**The cause.** The search for holes passed on any error that was no damage, and nothing is added before it ends.

**The fix.** That of [bug 1180](bug-1180-a-bad-sector-stopped-every-restore.md). The archiver counts a gap and takes a backup.

**The cost.** None.

**The tests.** `tests/system/archive/test_an_archiver_goes_on_past_an_old_record_with_a_bad_sector.py`.
