# Bug 246: the failure of a copy that had moved began a gap at a served cut

**How it showed.** Both copies of a program had failed for lack of memory, and one was moved by a drain. Its successor served the next cuts. A gap then began before them, and a cursor that was 3 s old got `410`. No answer was wrong.

**Found by.** The simulation, in seed 11032901 with `--hosts`: one of some 37,000. It was not shown on real processes.

**The cause.** The cut log's leader passes over a node's reports once its catalog says that the node has moved. But a partition kept that catalog from it, and from the old copy. So the old copy's report of its failure replaced the new one's, and both copies seemed to have failed.

**The fix.** A failure does not count if a later incarnation of that node has reported within a minute, whatever the catalog says (`log/src/cutter/health.rs`). Other reports count as before.

**The cost.** While a node of a move that was undone still runs and reports, and for a minute after, the failure of the true one is not heard, and it counts as silent.

**The test.** `a_copy_that_has_moved_begins_no_gap` in `crates/sim/src/edges.rs`, which scripts the faults, and `the_failure_of_a_copy_that_has_moved_…` in `cutter/gaps.rs`.
