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
