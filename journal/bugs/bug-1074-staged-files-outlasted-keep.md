# Bug 1074: what a killed archiver was writing outlasted `--keep`

**Found by.** An independent test of the archive.

**How it showed.** Files named `parts/…#1`, with tenants' rows, stayed for ever.

**The cause.** The library writes a file under such a name first, and hides those names from its listings.

**The fix.** In a folder, pruning reads the directories itself too, and deletes such files by the number of their record. That covers records and backups as well.

**The cost.** None.

**The tests.** `tests/system/archive/test_pruning.py`.
