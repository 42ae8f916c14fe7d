# Bug 1073: an archive on a full disk was never pruned

**Found by.** An independent test of the archive.

**How it showed.** A shorter `--keep` freed nothing, and no cut was added again.

**The cause.** Pruning came only after a new backup, which needs room.

**The fix.** It also runs before an archiver adds anything, and then four times within `--keep`, at least every ten minutes. The latest whole backup and the records since always stay.

**The cost.** A few listings each time.

**The tests.** `tests/system/archive/test_pruning.py`.
