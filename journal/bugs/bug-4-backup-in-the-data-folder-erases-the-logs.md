# Bug 4: a backup saved as `DIR/backup` erased the logs

**Found by.** The review of 0.2.0.

**How it showed.** After `cutwater backup DIR/backup` and more writes, an ordinary restart went back to the backup, and deleted it.

**The cause.** `restore` left its copy under that name, and `up` took any file of that name for an order to restore.

**The fix.** `restore` writes `DIR/restoring`, which begins with a mark that no backup has. `up` restores only from a marked file, and refuses if a node has ever run in the folder.
An unmarked `backup` in a folder that has never run may be from the `restore` of 0.2.0, so `up` neither restores it nor starts an empty cluster beside it, and says what to do.

**The cost.** A folder that 0.2.0 has restored and never started must be restored again.

**The test.** `a_backup_that_is_saved_in_the_data_folder_is_neither_restored_nor_removed` and the test after it, in `cli/tests/cluster/backups.rs`.
