# Bug 1188: an archiver that started under a wrong clock pruned within `--keep`

**Found by.** An independent test of the archive's fixes.

**How it showed.** All was started with the clocks two hours ahead, and times of a minute before were deleted.

**The cause.** A leap was doubted only by a process that had seen the clock before it.

**The fix.** The first reading is reckoned from the record 3,600 before the last, or the first that is kept, and the steady time since.

**The cost.** After a stop of the cluster, pruning lags by that stop for an archiver's first hour.

**The tests.** `tests/system/archive/test_an_archiver_that_starts_under_a_wrong_clock_prunes_nothing_early.py`.
