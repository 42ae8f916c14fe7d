# Bug 1480: a running old sink kept its successor out

**Found by** an independent test of the fix of [bug 1350](bug-1350-a-replaced-clusters-sink-took-its-target-back.md).

**How it showed.** A cluster was restored while the old one and its sink still ran. The target stayed at the dead history, and neither sink exited.

**The cause.** The old sink gives way only to a cursor that is stored, and the new one never landed its snapshot.
At a busy webhook it paused twice between learning the cursor and naming it. In Postgres each sink ended the other's session, so a snapshot of over 2 s never committed.

**The fix.** Whether a sink may take a target from another cluster depends only on the names in the cursor. So its snapshot may replace any cursor with the same names.
In Postgres it reads the cursor again once it has ended the other's session, and marks its transaction with an advisory lock. Only a sink that is taking over too ends such a session. A webhook is sent the same snapshot again at once, up to 20 times in a row.
At first each of those began a series of ids. With slow disks that took longer than the old sink's gaps, so they now share one.

**The cost.** A sink that is paused within such a snapshot holds up the other cluster's sink.

**What is left.** A webhook's snapshot still has to get between two of the old sink's diffs. If it takes longer to post than their longest gap, it needs `--max-body`, or the old sink has to be stopped.
A small first POST that claims the receiver would mend that, but would show it an event that belongs to no cut. It was not built.

**The test.** `tests/system/sinks/test_a_running_old_sink_keeps_no_successor_out.py`.
