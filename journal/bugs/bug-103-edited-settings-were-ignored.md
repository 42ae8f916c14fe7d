# Bug 103: after any move or change, `up` ignored an edited quota or `memory` in silence

**Found by.** The review of 0.2.0.

**How it showed.** A quota was lowered in the file, as docs/limits.md said, and all hosts were restarted. The old one stayed in force.

**The cause.** From its first change on, a cluster goes by its catalog, and `up` compared a file with that without these settings.

**The fix.** They count now. `up` refuses values that the cluster has never had, names them, and points to `apply`. It does not apply them itself: one host's stale file would
then undo another's. Of a file that it takes, it names what is not in force. A host that may have missed the first change asks the others before it goes by an edited file,
and says so if it hears only later. Flags with another number of nodes are refused likewise.

**The cost.** A host whose file was edited to no effect now has to have it applied or put back. In a cluster that was never changed, a start with edited settings takes 3 s longer.

**The test.** `a_setting_that_a_changed_cluster_would_ignore_is_refused_with_a_way_that_works` in `cli/tests/cluster/supervision.rs`.
