# Bug 248: an old disk never caught up if its host had since been given another log server

**How it showed.** Three hosts were down in turn, with one to spare, so every log server moved. After a loss of power the first had a folder from before that. It ran its old server where nobody was, the other two waited for its new one, and nothing was served. 0.5.0 has it too.

**Found by.** A tester of the core.

**The cause.** A host gives up its entries only for a caller that hears all three replicas. This caller could not, without that very host.

**The fix.** A majority will do, if the caller has given this host another replica, and [the terms](bug-213-later-hosts-take-a-put-back-replica.md) prove that all that the host hears is of the caller's past (`weigh_terms` in `cli/src/up/calls.rs`).

**The cost.** A host that was put back, and has yet to elect a leader with its mates, can follow later hosts that still run in this case too. It has acknowledged nothing.

**What is left,** by reading. Without that proof, as in bug 213, the host still waits. It must then be started on an empty folder.

**The test.** `tests/bugs/248_*.py`.

**A fault of that fix.** A tester found that a host followed on the word of another host's old replica, while its own was slow to start. After a put-back by `trust-disk` that lost a write. Its own replica must now be among those that it hears.
The test is `tests/bugs/by-hand/248_*.py`, which has to stop a process as it starts.

**Since then.** The fix and the scripts that are named above were never released. They were dropped for the designs that remove this bug's root: one spoken format, explicit founding, and a history that never goes back.

**Ended** in 0.6.0 by [explicit founding](../founding.md). What is told above is how it was until then.
