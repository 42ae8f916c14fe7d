# Bug 1433: two clusters take one target from each other

**Found by** the search for siblings of [bug 1350](bug-1350-a-replaced-clusters-sink-took-its-target-back.md).

**How it showed.** A lost cluster was set up anew, without a backup, and its sink took the target over. The old cluster returned, and its sink wrote a snapshot of the dead history.
It was the same for two clusters that were restored from files of a third, and for an old cluster that had been repaired since the backup.

**The cause.** Neither cluster knows of the other, and a sink must follow a cluster that is set up anew. So each took the other's cursor for one that was undone.

**The fix.** [Every cursor names its cluster](../cursors-name-their-predecessors.md#strangers). Once a subscription is acknowledged under the present name, its target has had such a cursor, so a stranger's must have come later. The sink then exits, and says how to take the target back.

**The cost.** Each cursor is 11 bytes longer. A sink also exits, until the stored cursor is deleted, if its target is put back to before a repair, if it is given another cluster's old target, or if another reader acknowledges first after a set-up or repair.

**What is left.** An old cluster that was never acknowledged under its present name looks just like one that was set up anew. It takes the target, and the right sink exits. Nothing that the three have stored tells those two apart, but for the clocks.
A receiver that keeps no cursor shares nothing between the clusters. A program that stores its own cursor still gets `410` for a stranger's.

**The tests.** `tests/system/sinks/test_a_replaced_clusters_sink_takes_no_target_back.py`, and `only_a_named_cluster_excludes_and_only_a_named_stranger` in `api/src/descent.rs`.
