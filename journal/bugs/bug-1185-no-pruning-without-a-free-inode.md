# Bug 1185: an archive without a free inode was never pruned

**Found by.** An independent test of the archive's fixes.

**How it showed.** A shorter `--keep` freed nothing, and the archiver logged `No space left on device` for ever.

**The cause.** Both the check of the store and the mark of what is pruned create an object before anything is deleted.

**The fix.** If the store is full, the check waits until the first record is added. Earlier backups and parts are deleted before the mark, and only records after it. An archiver whose store is full waits for pruning, so that no record takes the mark's room.

**The cost.** None.

**The tests.** `tests/system/archive/test_an_archive_without_a_free_inode_is_pruned.py`.
