# Bug 134: a hung disk and one restart stopped a log

**Found by.** The developer who mended bug 59.

**How it showed.** One log server's fsync stopped returning, and a mate restarted on its sound disk. No write was taken again, though two disks were well.

**The cause.** The restarted server needs an answer from both others. The one with the hung disk first saved its mate's new [tenure](bug-10-replaced-host-returns-and-splits-the-log.md),
on its loop, and so never answered anything again.

**The fix.** A server shuts out the earlier process at once, as before, and saves the tenure on another thread (`small_file::Writer`). Only the messages of recovery wait for that.
If the save has gone on for 2 s, it is enough that the third server says that its own disk has the tenure. The record of a source's relations, which an `apply` changes, is saved in the same way.

The same server also kept every revision out of force: it heard of no catalog before it had renewed its label. Now it waits 2 s at most for that (`cli/src/saver.rs`).

Promise 5 stands: the restarted server has heard from both others. So does the fence. For a replaced machine to count again, both mates must forget its successor, so the
one must restart with its disk still stalled, and the third must lose its disk. The old machine is then a second old disk of three. That lost writes before too, since a machine whose
successor cannot be heard restarts, and takes the seat.

**The cost.** Such a restart takes 2 s longer. Format 8 has the message `Saved`; until it is in force, the restart waits for the disk.

**The tests.** `a_server_whose_disk_hangs_lets_a_mate_recover_if_the_third_has_saved_its_tenure` and `no_server_recovers_before_a_disk_has_its_tenure`, in `log/tests/logs/slowness.rs`.
A simulated disk never blocks a loop, so the first shows only that the third server's word is taken. `tests/bugs/134_hung_disk_and_one_restart_stop_writes.py` hangs a real one.

**What it does not cover.** A loop still stops on a file system that blocks plain writes too, and when a server with a hung disk hears of a new source, or that a log server has moved, as the
[fence](../fencing-a-moved-replica.md) saves that first. Such a server is as good as paused, and by promise 5 a mate that restarts waits for it. Such a server
[moves](bug-55-dead-log-host.md) once it has been silent for long enough, if a host is to spare (`tests/bugs/134_stuck_log_server_on_a_live_host_moves.py`).
