# Bug 1215: reads piled a slow replica's backlog up in its leader's memory

**Found by** the test of [bug 1120](bug-1120-a-backup-after-a-restore-killed-the-log-servers.md), under the handicap `late-replica`.

**How it showed.** Under `ulimit -d` of 300 MiB, a leader that had long rows and a slow replica aborted, as a link's buffer doubled to 128 MiB: in four runs of twelve, with all at once on four cores.

**The cause.** The first guess was the load, and the way that buffer grows. But a follower's window is 16 appends, or 2 MiB, and none of 24 runs with only the load failed. All four aborts came in the backup after it.
raft-rs sends a follower one more append for each answer to a heartbeat, in case the others were lost. Every round of reads has heartbeats, at the pace of the faster follower, and a backup reads in many rounds. So the slow follower's whole backlog went onto its link.

**The fix.** One such answer in each tick may bring an append beyond the window (`log/src/consensus/group/window.rs`). The others still count for the lease and for reads. That only leaves messages out, so no rule of the logs changes.
A buffer that grows in blocks would have put the abort off to a longer backlog.

**The test.** `tests/system/memory/test_a_slow_replica_takes_little_of_its_leaders_memory.py`, and `log/tests/logs/window.rs`. In that one the follower was sent all of 200 writes, and now about 20.
