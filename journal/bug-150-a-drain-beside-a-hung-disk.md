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

**Still open.** A disk that begins to hang after that sync. The newcomer starts empty and needs the answers of both others, as the [fence](fencing-a-moved-replica.md) does, and to do with one could lose writes.
`known_issue_a_source_goes_on_if_a_disk_begins_to_hang_after_the_takeover` is expected to fail.

**Also still open,** as another tester found: a disk that begins to hang a second or so *before* the mark. The sound replica shuts the leaver out on the strength of heartbeats, and if that stops the registry, the mark is never taken back.
It should wait for word that the other has synced, which has not been tried. `tests/bugs/open/150_…` is expected to fail.

**The fix has a cost that is open too.** If every sync takes 0.7 s, a checkpoint looks like a hang, the mark is taken back each time, and a drain may not end. Before the fix that drain took 27 s. Nothing stops meanwhile,
so the old bug was worse. `tests/bugs/open/150_drain_on_evenly_slow_disks.py` is expected to fail.
