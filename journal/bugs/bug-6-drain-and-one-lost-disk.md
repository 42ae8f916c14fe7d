# Bug 6: a drain turned one lost disk into lost writes

**Found by.** The review of 0.2.0.

**How it showed.** A replica was paused just before another was moved by a drain, and the third then lost its disk. The writes of the pause were gone,
though the drained host was up all along. In the registry the move itself was lost, and the cluster stopped for good.

**Cause.** The mover took any report of the last 3 s for "has caught up", and the replica that moved started empty while it had one of a write's two copies.
When the catalog went back, the hosts stopped the newcomer and started its predecessor, which the fence shuts out for ever.

**Fix.** A log server moves in two steps. The catalog marks it as `leaving`. The two that stay shut it out of Raft, and report when both have on disk all that
it can have helped to commit (`log/src/consensus/group/handover.rs`). Only then does it move.

- It is the two that stay who do this, and not the leaver. A leaver that is silent may be only paused, and its drain must be as safe.
- A leader shuts the leaver out only when the other has just caught up, and lets it in again after half a second. The mover takes the mark back if a replica falls silent.
- After a restart a replica cannot know what it has reported, so it keeps the leaver out, unless only the leaver has the log that it must recover.
- A replica takes no account of what the other sends within two ticks of the mark. That may have been in flight from a replica that has stopped, and to shut the leaver
  out on its word stopped the log. Only availability rests on this time: with a slower link, the log waits until that replica is back.

If the registry loses a move all the same, as it can when two disks go back, its leader puts the move back before it tells any host of that catalog (`log/src/supervisors.rs`).
Version 0 is not stored, so a host that goes back to that keeps the moves by itself.

**Cost.** A log server's move takes about a second longer, and for that second too its logs have no replica to spare. It waits while the supervisor of another replica's host is down.
The catalog has a new field, and reports have a new counter. There is no new message, so it works in format 6 too, once the cut log's leader and the two that stay run this build.

**Tests.** Three stories in `sim/src/moves.rs`: `a_drain_and_a_replica_that_is_behind…`, `the_logs_go_on_and_no_replica_moves…` and `a_move_that_the_registry_has_lost…`.
The first and the last catch a planted bug each. The seeds with `--hosts` and the hunt now lose disks during drains.

**A later attack on the fix found** that a leaver which restarted moved without any handover. Its new [tenure](bug-10-replaced-host-returns-and-splits-the-log.md) was taken
for its move, so the other two let it in again, and reported that they had nothing to take over. Only a move now ends a handover. `a_leaver_that_restarts…` shows it, and has a
planted bug. `a_drain_ends_whichever_replicas_lose_power…` restarts those that stay.
