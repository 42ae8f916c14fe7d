# Bug 133: an `apply` waited for a host that could not save the catalog

**Found by.** A developer, while mending or checking bug 67.

**How it showed.** One host of three had a full disk, or syncs that failed or hung. Writes and reads went on, but no revision came into force until that disk was well or the host was dead.

**The cause.** The rollout waits for every node that lives, and that host's nodes never heard of the revision. [Bug 67](bug-67-drain-of-a-full-host.md)'s fix tells them if the save fails.
But the supervisor still wrote in its one loop, so a write that hung stopped it. So did a killed node that could not end, and a log server renewed its label before it took a catalog.

**The fix.** Each of those files is written by a thread of its own (`cli/src/saver.rs`), which keeps trying the latest value. It is waited for for 2 s, and then not again until it has caught up.
A catalog that is late counts as unsaved, with the same precautions as one that failed. Stopped nodes are cleared away on a thread too, and none starts in a folder that is still being cleared.

A frozen file system then showed two more. The thread that follows the catalog hung as it looked at the log servers' folders, and now does that with the same limit. And a `reshard` waited for a new
evaluator that could not make its folder. A program or an evaluator that is silent now leaves a host that cannot save the catalog.

`up` could not start again on a full disk either. It now does without `cluster.bin`, `nodes.json` and the folder of sockets, and without a new `cluster.json` if only the given network differs.
It takes a file that was applied while it could save nothing, by the other hosts' catalog or by its own replica of the registry.

**The cost.** Four more threads in `up`, and one in each log server. A disk that begins to hang delays a change by 2 s for each file. A host that starts without the folder of sockets uses TCP until its next start.

**The tests.** `a_revision_comes_into_force_though_the_writes_of_up_hang…` and `a_host_that_can_write_none_of_its_files_starts_again…` in `cli/tests/cluster/supervision.rs`, that of `saver.rs`, and
`a_new_evaluator_that_hangs_on_a_host…` in `sim/src/moves.rs`.
`tests/hunt/record.py --disks --changes` shows it on real file systems.

## A program that keeps ending is not silent

**How it showed.** With one disk full, an `apply` was not in force after 90 s, and came into force 4 s after the disk had room:
`tests/hunt/record.py BINARY 21000 92002 40 --disks --changes --episodes full_disk,hung_sync,frozen_disk,failing_sync,refusing_disk`.

**Found by.** The outside check of the promises.

**The cause.** A copy of a new program could make its folder there, and ended at its first write, 33 times. It reported at each start. The longest pause between two starts is 3 s, and so is the age at which
a report counts as silence. So the rollout waited for a copy that lived and had not caught up, and the mover saw it silent only if it looked within a few milliseconds. Three other nodes left by that luck, after 16 to 40 s.

**The fix.** A program or an evaluator also leaves a host that cannot save the catalog if it is loading, or trails its other copies.

**The cost.** A node that would have finished loading or caught up there is rebuilt elsewhere.

**The test.** `tests/bugs/133_apply_beside_programs_that_keep_ending_on_a_full_disk.py`.

## A disk with room for the catalog alone

**How it showed.** That rule needed the host to fail at saving the catalog. If a disk had room for that, and not for a new program's stream, the revision still waited until its timeout.

**Found by.** The developer of the rule.

**The cause.** Only the supervisor knows that a node keeps ending, and it did not know why.

**The fix.** A node whose input or output fails exits with status 74. When a program or an evaluator does so twice in a row, its supervisor reports a failing disk for 10 s, in the field that it uses for an unsaved catalog.
A node that ends for any other reason, such as its memory, would do so anywhere, and stays.

**The cost.** That host gets no nodes meanwhile, and others that are loading or trailing there leave it too. No message changes.

**The test.** `tests/bugs/133_apply_beside_a_disk_with_room_for_the_catalog_alone.py`.
