# Bug 700: killed nodes kept `up` from starting

**How it showed.** A cluster test killed `up` and started it again, on a busy machine. The new one ended before it was ready. Its words were not kept, so the cause was found by reading.

**The cause.** A killed process keeps its port until it has been given the CPU to end, and has freed its memory. `up` allowed 2 s for that. It then took the ports for another service's, and refused:
always on one host that was never changed, where `--port` can still be chosen, and elsewhere if all were in use. With the old nodes at idle priority beside twelve busy loops, it failed at the first try.

| option | why not, or why |
|---|---|
| A longer wait for the ports. | A port that another service has would then be reported only after that time. |
| Wait for the processes in `nodes.json`. | Ids are used again, and that file may be behind. |
| **The nodes inherit a shared lock on the data folder, and `up` waits for that.** | Chosen. The kernel lets go of it as it does of their ports. After a minute `up` goes on as before, since a node on a disk that hangs never ends. |

**The test.** `up_waits_for_the_nodes_of_a_killed_one_to_end`, in `cli/tests/cluster/supervision.rs`. The harness now says how `up` has ended, with the end of its log.

**Another failure of that run.** Three tests made a host's writes fail by a link to `/dev/full`. One found its catalog saved, and then damaged: just what follows if that name is no device, so that two drafts are one file.
[An earlier test](bug-555-a-backup-replaced-its-destination.md) had once replaced it. They now put a folder in the draft's place.
