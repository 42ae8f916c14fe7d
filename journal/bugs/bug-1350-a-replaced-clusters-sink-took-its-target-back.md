# Bug 1350: a replaced cluster's sink took its target back

**Found by** an independent test of the clients and connectors.

**How it showed.** A region was restored elsewhere, and the new cluster quarantined a machine. Then the old region got its power back. Its sink wrote a snapshot of the dead history, which lifted that quarantine.
In Postgres the two sinks undid each other twice a second. The quarantine example's agent did the same as the sink.

**The cause.** A gateway gave the same `410` for a cursor that was undone as for one of its successor, and `410` means "take a snapshot".

**The fix.** [A restored cluster's cursors name its predecessors](../cursors-name-their-predecessors.md), which answer them with `409 cluster_replaced`. That mends the clients' recipes too, unchanged.
A sink also takes a snapshot for other reasons, such as a missing table or half an event. So it has its gateway look at the very cursor that it would replace, each time that it goes on.

**The cost.** A cursor is 9 bytes longer for each of the last four restores. The first `up` after a restore reads the backup once more. A sink makes one more request when it starts or goes on elsewhere.

**What is left.** Clusters that are not in one line are [bug 1433](bug-1433-two-clusters-take-one-target-from-each-other.md). The same mistake in the Postgres feed is [bug 1430](bug-1430-a-replaced-clusters-feed-keeps-the-slot.md).

**The tests.** `tests/system/sinks/test_a_replaced_clusters_sink_takes_no_target_back.py`, and `only_a_predecessor_takes_a_cursor_for_its_successors` in `gateway/src/cursor.rs`.
