# Bug 1046: two readers of large snapshots evicted each other for ever

**Found by** an independent test of the limits.

**How it showed.** Two readers of one tenant each read a snapshot of 20 MB, at 5 MB a second, under a `memory` of 64 MiB. Neither ever got it whole.

**The cause.** Beyond half of `memory`, the evaluator ended the oldest streams, so that stalled readers could not keep a new one out. But a reader that was ended came back as the newest, and ended the other.

**The fix.** The oldest stream that has taken rows within 30 s is spared too. So one always gets through, however many there are, and then the next.

To have the newcomer wait would need no more memory. But a reader that had just stalled would then delay every later snapshot of its tenant until that was noticed.

**The cost.** A tenant's streams may hold one more answer.

**The tests.** `tests/system/cursors/test_two_large_snapshots_both_arrive.py`, and `the_oldest_snapshot_that_is_being_read_outlasts_newer_ones_until_it_stalls`, which has a planted bug.
