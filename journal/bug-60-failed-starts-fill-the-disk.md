# Bug 60: starts that failed filled the disk for good

**How it showed.** While every sync failed, each start left one more copy of the write-ahead log's tail. When the fault was over, no start had room for its own.

**The cause.** A start wrote its first checkpoint to a file with the next number, and only one that succeeded removed any.

**The fix.** That checkpoint is written as `all.draft`, which the next start replaces, and gets its number once it is durable.

**The cost.** None.

**The test.** `starts_that_fail_leave_one_file_between_them` in `log/tests/logs/files.rs`.
