# Bug 2: a failed writeback lost acknowledged writes at the next reboot

**Found by.** The review of 0.2.0.

**How it showed.** An ext4 volume refused writes for two seconds. The cluster recovered and went on. After a clean reboot, half of the log was gone at all three replicas.

**The cause.** Linux marks pages clean when their writeback fails, and reports that once. The next start read the archive from those pages, synced it without an error,
and removed the write-ahead files, which had the only durable copy. A snapshot could be taken for durable in the same way. The simulated disk tore such bytes at once, and so hid it.

**The fix.** Before recovery reads anything, `storage/survey.rs` syncs each of the logs' files and drops it from the cache. What is read then is what the disk has.
On ext4 the blocks that were never written then fail to read, at all three replicas alike. `FIEMAP` shows that they have no place on the disk, so they hide nothing, and the file is cut there.
The simulated disk now keeps what it failed to save readable until it loses power, and the simulation has the fault `FailedWriteback`.

**The cost.** Every start of a log server reads its logs from the disk, even if they were in the cache, and syncs each file once. The runtime has one more dependency, `fiemap`.

**The test.** `what_a_failed_sync_left_in_the_cache_is_not_taken_for_durable` in `log/tests/logs/files.rs`, and `tests/bugs/002_…py` on real ext4.
