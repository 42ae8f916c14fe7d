# Bug 356: a witness that no folder names

**Found by** a reading of the known limits, which had it as a limit though its witness has not gone back.

**How it showed.** Three hosts got snapshots. A fourth joined, and a write was confirmed. The three went back, and confirmed position 2 again. That happened if the fourth was down, and also if it
ran and dialed a second late. When it was heard at last, `status` said nothing, and exited with 0.

**The cause.** The roll call waits for the hosts in its own catalog, and ended as soon as those had spoken. A testimony that came later was dropped.

## A host that runs

The cut log's servers now listen for 2 s from their start, whenever they [ask the hosts](../hosts-as-witnesses.md). A host dials ten times a second, and TCP repeats an unanswered attempt within that time.
The time is counted in ticks, so a server that stalls does not use it up. A cluster on the loopback address does not listen.

## A host that is down or cut off: no fix is possible

Take two runs. In one, the three hosts stop, and start again. In the other they stop, get snapshots, run with a fourth, go back, and start while that is down. They have the same bytes on their disks in both,
and get the same messages. They must go on in the first, so they go on in the second. Nothing that the join writes helps, as it comes after the snapshots. Only a store that is never reverted would, and the cluster has none.

## The loss is reported

A seen cut now has its branch of the lineage. A server of the cut log keeps each testimony while its link lasts. The cut is undone if this history has that number in another branch, or has reached a later time
with a lower number. Neither can hold within one history, whatever the clocks do and however far the server lags. The host then keeps that cut in `seen-by-up.undone`, where the new history's cuts do not replace it.

A host to which all three replicas had moved dials none of the first. But it calls them with its succession, and they report it if two replicas have a branch that undoes it.

The servers and the witness log an error, `/v1/status` has `lost_history_on`, and `cutwater status` exits with 1, for as long as that host runs on that folder.
To halt instead was rejected. By then both histories may have confirmed writes, so no folder ends the wait, and any leftover of a history that was given up on purpose would stop a sound cluster.

**The cost.** A start of two or three of the cut log's servers takes at least 2 s, on several hosts. Nothing is added to a write or a diff.

**The tests** are in `tests/system/history/test_a_host_that_joined_after_the_snapshots.py`. Four failed before the fix. `test_no_write_is_lost_though_that_host_is_down` is expected to fail.
`crates/sim/src/witnesses.rs` has the late host without a race, and every simulated run with supervisors fails if a cut is reported as lost that is not.

**What is left is outside [the fault model](../../docs/guarantees.md#the-fault-model),** which states it once for bugs 213, 331 and 356. Each needs two of a log's three disks to have gone back, and every witness to be gone. Its test stays, and is expected to fail.
