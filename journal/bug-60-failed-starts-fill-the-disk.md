# Bug 60: starts that failed filled the disk for good

**Found by.** The review of 0.2.0.

**How it showed.** While every sync failed, each start left one more copy of the write-ahead log's tail. When the fault was over, no start had room for its own.

**The cause.** A start wrote its first checkpoint to a file with the next number, and only one that succeeded removed any.

**The fix.** That checkpoint is written as `all.draft`, which the next start replaces, and gets its number once it is durable.

**The cost.** None.

**The test.** `starts_that_fail_leave_one_file_between_them` in `log/tests/logs/files.rs`.

**A later attack on the fix** found that a disk which 0.2.0 had already filled stayed full. `up` and each start now first remove the write-ahead files that only repeat the one
before them (`a_start_on_a_full_disk_removes_the_copies_of_a_checkpoint`).
