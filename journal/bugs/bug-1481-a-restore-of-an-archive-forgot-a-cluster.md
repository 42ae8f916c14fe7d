# Bug 1481: a restore of an archive forgot a cluster that it replaced

**Found by** an independent test of the fix of [bug 1350](bug-1350-a-replaced-clusters-sink-took-its-target-back.md).

**How it showed.** An archive was restored three times, or twice before the first had archived. The first of these clusters returned, and its sink put the dead history back.

**The cause.** A restore names the clusters of the restored time, and the archive's latest. Any between those are strangers to it.

**The fix** is that of [bug 1433](bug-1433-two-clusters-take-one-target-from-each-other.md), by which a sink gives way to a stranger. What is left of that bug is left of this one.

**The test.** `tests/system/sinks/test_a_sink_gives_way_to_a_later_restore_of_its_archive.py`.
