# Bug 1482: a new cursor stopped readers after going back

**Found by** an independent test of the fix of [bug 1350](bug-1350-a-replaced-clusters-sink-took-its-target-back.md), before any release had it.

**How it showed.** A cluster went back to 0.8.0 by its backup. Every sink exited with "that is no cursor", and did not take a snapshot.

**The cause.** The clusters' names followed the MAC, where 0.8.0 expects a hexadecimal word. With the fix of [bug 1433](bug-1433-two-clusters-take-one-target-from-each-other.md) every cursor would have had them.

**The fix.** They follow `~~`. Version 0.8.0 takes that for a suffix about other answers, passes over it, and answers `410`.

**The cost.** Two more bytes. An old cluster that returns with 0.8.0 does not know the names, as before.

**The test.** `tests/system/upgrades/test_a_sink_follows_the_way_back.py`.
