# Bug 459: `recover` missed a repair after a refill

**Found by** an independent test of the fixes of `recover`.

**How it showed.** It left out `rows_repaired` if the replica that it took had been refilled after a compaction.

**The cause.** It looked for the note of [the repair](bug-292-a-checkpoint-left-a-full-segment-open.md) only in that folder.

**The fix.** It takes the highest count of all replicas. **The cost** is that it may report rows which only an outvoted replica had lacked.

**The test.** `test_recover_says_so_though_it_takes_a_replica_that_was_refilled_since` in `tests/system/disks/test_files_of_rows.py` failed before the fix.
