# Bug 66: with a damaged `cluster.bin`, no node came back

**How it showed.** One bit of the file was flipped, and a gateway was killed. Each new process failed to read it.

**The cause.** The supervisor wrote the file only at its start and for a new catalog.

**The fix.** Before it lets a restarted node go on, the supervisor reads the file as that will, and writes it again if that fails.
Since [bug 67](bug-67-drain-of-a-full-host.md), nodes do not read that file at all.

**The cost.** One more read of the file at each restart of a node.

**The test.** `a_node_comes_back_though_the_packed_catalog_is_damaged` in `cli/tests/cluster/supervision.rs`.
