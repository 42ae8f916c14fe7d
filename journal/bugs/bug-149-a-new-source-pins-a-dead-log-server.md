# Bug 149: a source that was staged while a log server was down kept that from moving

**How it showed.** A log host died, and an `apply` that added a source timed out. The two other log servers were `loading` from then on, the dead one never moved, its drain
never returned, and the next restart stopped everything. It was the same if the third server's disk was full or hung.

**Found by.** A tester of the fixes of the logs.

**The cause.** The new log's two replicas wait for the third, as after any start, and the log stays when its revision is discarded. The mover moves a replica only if the other two
have caught up, and have taken over every log.

**The fix.** A log whose source has only been staged, and that has no write, counts for neither (`Replica::is_in_use`). No gateway writes to it, so a move can lose nothing. That is
judged anew for each report, by the catalog: the commit of the source is a new version, which voids a move that was planned before. That both replicas are empty would not
have been enough, as one may have lost its disk. A revision still waits until all replicas of its new logs have recovered.

**The cost.** None. `cutwater_logs_catching_up` counts such a log until its third replica is back or has moved.

**The test.** `a_source_that_is_staged_while_a_log_host_is_dead_…`, in `sim/src/moves.rs`.
