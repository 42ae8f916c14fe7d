# Bug 1433: two clusters take one target from each other

**Found by** the search for siblings of [bug 1350](bug-1350-a-replaced-clusters-sink-took-its-target-back.md).

**How it shows.** A lost cluster is set up anew, without a backup, and its sink takes the target over. The old cluster returns, and its sink writes a snapshot of the dead history.
By the design, it is the same for two clusters that were restored from files of a third, for an old cluster that has been repaired since the backup, and for a receiver that keeps no cursor.

**The cause.** Neither cluster knows of the other, and a sink must follow a cluster that is set up anew. So each takes the other's cursor for one that was undone.

**Why it is open.** [Each rule that was weighed](../cursors-name-their-predecessors.md) for such a pair locks the right sink out in some ordinary case, such as a change of a leaked secret or a new target. None was built.
The most promising is to let a sink take a foreign cursor over only until its subscription is first acknowledged in the present epoch. That needs every cursor to name its own cluster.

**The test.** `tests/system/sinks/test_a_replaced_clusters_sink_takes_no_target_back.py`.
