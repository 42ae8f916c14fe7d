# Bug 60: starts that failed filled the disk for good

**Found by.** The review of 0.2.0.

**How it showed.** While every sync failed, each start left one more copy of the write-ahead log's tail. When the fault was over, no start had room for its own.

**The cause.** A start wrote its first checkpoint to a file with the next number, and only one that succeeded removed any.

**The fix.** That checkpoint is written as `all.draft`, which the next start replaces, and gets its number once it is durable.

**The cost.** None.

**The test.** `starts_that_fail_leave_one_file_between_them` in `log/tests/logs/files.rs`.

**A later attack on the fix** found that a disk which 0.2.0 had already filled stayed full. `up` and each start now first remove the write-ahead files that only repeat the one
before them (`a_start_on_a_full_disk_removes_the_copies_of_a_checkpoint`).

**Its script failed again** in 2 of 11 runs on a busy machine, for another cause. Three leaders on one volume had each admitted their writes against the same free bytes, within one check of the disk.
If all of those outlasted the fault, [their reserve](bug-56-admitted-writes-overflow-the-disk.md) took the small disk below its watermark, and further writes were refused. A leader now counts what it has admitted since the last check once for each server on its volume.
So a burst on a nearly full volume that is shared gets `503` sooner. The test is `three_leaders_on_one_volume_together_leave_its_watermark`.
