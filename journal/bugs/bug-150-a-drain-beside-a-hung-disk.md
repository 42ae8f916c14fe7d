# Bug 150: a drain beside a hung disk stopped a source

**How it showed.** One log server's syncs hung, and the host of another was drained. An idle source took no more writes, and after one restart no log did.

**Found by.** A tester of the fixes of the logs.

**The cause.** The server with the hung disk went on reporting, so the mover marked the other as leaving. In an idle log the hung replica had all entries, so the
[handover](bug-6-drain-and-one-lost-disk.md) shut the leaver out, and every commit then needed the hung disk.

**The fix.** A server reports that its disk is hung once a sync has lasted for 2 s, and for twice as long as the one before. The mover treats that like silence: it marks no other
replica, and takes a mark back. The server itself can still be drained, and disks that are evenly slow hold up nothing.

**The cost.** Such a drain waits for the disk. A disk that hangs during the handover, or too shortly before it to be reported, can still stop the logs until it answers, as a
replica that dies then can: one that has taken over cannot let the leaver in again while the move may be under way.

**The test.** `no_replica_is_to_leave_while_the_disk_of_another_hangs`, in `sim/src/moves.rs`.

**A later attack.** A tester of the fixes of the logs found the same stop with a disk that had hung for long, under a server whose logs were all idle. It had no sync under way, so it reported nothing, and
it took over without one. Now a replica writes its vote again when a drain or a mark concerns its log, and takes over only once a write after the mark is durable (`log/src/consensus/group/handover.rs`). So a
disk that hangs is reported, as a rule before the mark, and no move goes ahead beside it. That costs a sync for each catalog during a drain. If the hang is first noticed by the mark's sync, the log may wait for a few seconds, until the mark is taken
back. The test is `no_replica_leaves_while_the_disk_of_an_idle_one_hangs`, in `sim/src/moves.rs`.

**Still open.** A disk that begins to hang after that sync. The newcomer starts empty and needs the answers of both others, as the [fence](../fencing-a-moved-replica.md) does, and to do with one could lose writes.
`known_issue_a_source_goes_on_if_a_disk_begins_to_hang_after_the_takeover` is expected to fail.

**A hang before the mark.** Another tester began the hang a second or so *before* the mark. The sound replica shut the leaver out on the strength of heartbeats, which need no disk, and if that stopped the registry, the mark was never taken back.
Since format 9 each of the two that stay tells the other once it has synced after the mark (`PeerMessage::Synced`), and neither shuts the leaver out before it has heard that. That costs a handover a tick, and it waits until both hosts have the catalog with the mark.
The test is `tests/bugs/150_disk_hangs_just_before_the_mark.py`. An earlier format has no such message, so there it is as before.

**A regression of the first fix.** If every sync took 0.7 s, a drain did not end. The first batch of each file of the write-ahead log also syncs four folders, so every checkpoint looked like a hang, and the mark was taken back.
Such a batch is now allowed five times as long. That drain takes 32 s, against 27 s before bug 150 was mended. On a disk whose syncs take over 0.2 s, a hang that begins at a checkpoint is reported later: after ten syncs' time.
The test is `tests/bugs/150_drain_on_evenly_slow_disks.py`.

**[Pairs](../pairs.md) do not close it.** The sound replica has all that the leaver promised, so its word alone would do for a newcomer's first process. But neither can know that it is the first: an earlier one might have recovered from the silent replica alone,
committed with it, and lost its disk. To name one of the two beforehand would mend half of the cases. The whole cure is a newcomer that catches up before the leaver is shut out. Neither was built.

## A later attempt: a newcomer that goes on with one mate

The same stop follows if that replica is lost, and does not only hang. `known_issue_a_source_goes_on_if_a_replica_is_lost_after_the_takeover` is expected to fail too. Neither loses a write.

[Bug 355](bug-355-a-restart-during-a-move.md) lets a mate that has caught up vouch that a newcomer is the first. So a copy of `fence_model.rs` was given the handover, and a step in which such a newcomer recovers from that mate alone. It was searched with one move and three restarts.

| the newcomer may do with | result |
|---|---|
| both mates, as now | safe, in 787,241 states |
| either mate | loses the write in five steps: it moves, recovers from A, commits with A, loses its disk, and recovers from B |
| one mate that is named beforehand | safe, in 924,357 states |

The last mends only the cases in which the other mate fails, and would give the identity, the roll call, the tenure and recovery each a second way through. It was not built.
For either mate to do, two of the old three must vouch, so the leaver must run on and be reached beside its successor. The two have one node id, by which links and addresses go. That is the change of members which [the fence](../fencing-a-moved-replica.md) avoids.

## When it is the leader that fails

The leader was given a disk that hangs, paused, or lost, at nine times from 0 to 1.6 s after a follower was marked, and at six times in a move of its log to another set (`sim/src/giving_way.rs`).

| move | the source takes no write within 20 s |
|---|---|
| of a log to another set | never |
| of a server that has only sources | from 0.75 to 1.2 s after the mark |
| of a server that has the registry too | from 0.3 s, or 0.45 s with a disk that hangs, to 0.9 s |

So the leader does give way. What stops the log is that no majority is left: the leaver is shut out, and the newcomer may not vote yet. With the registry that begins before the move, as no catalog can take the mark back.

One more way to let a newcomer do with either mate was thought through, and not built. The move would name a nonce of the new host's supervisor, which vouches for the first process that it starts there and for no other. That rules out the five steps above.
It needs the same second way through the identity, the roll call, the tenure and recovery, and leaves the time before the move, which every cluster of three log servers has.
