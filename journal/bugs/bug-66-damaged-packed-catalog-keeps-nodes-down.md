# Bug 66: with a damaged `cluster.bin`, no node came back

**Found by.** The review of 0.2.0.

**How it showed.** One bit of the file was flipped, and a gateway was killed. Each new process failed to read it.

**The cause.** The supervisor wrote the file only at its start and for a new catalog.

**The fix.** Before it lets a restarted node go on, the supervisor reads the file as that will, and writes it again if that fails.
Since [bug 67](bug-67-drain-of-a-full-host.md), nodes do not read that file at all, and it is not written again. Commands that find it damaged read `catalog` instead.

**The cost.** None.

**The test.** `nodes_come_back_by_the_latest_catalog_though_its_files_are_damaged` in `cli/tests/cluster/supervision.rs`. The first test restarted one gateway
of a cluster that had never been changed. This one restarts every node after a change, with both files damaged, and checks an answer.
