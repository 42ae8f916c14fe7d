# Bug 106: `nodes.json` stayed stale after one failed write

**Found by.** The review of 0.2.0.

**How it showed.** A node was restarted while the file could not be written. It named the dead process for good.

**The cause.** The supervisor wrote it only when a process changed.

**The fix.** It tries again each second until the write succeeds.

**The cost.** None.

**The test.** `the_list_of_nodes_is_written_once_it_can_be` in `cli/tests/cluster/supervision.rs`.
