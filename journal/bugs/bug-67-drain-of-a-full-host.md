# Bug 67: the drain of a host whose disk was full never returned

**Found by.** The review of 0.2.0.

**How it showed.** All its nodes served elsewhere, and their old processes stayed. Its gateway kept the old catalog, and acknowledged a write to a removed relation.

**The cause.** A supervisor acted on no catalog that it had not saved, and its nodes read theirs from the same disk.

**The fix.** Nodes read the catalog from a file in memory (`cli/src/shared_catalog.rs`). A supervisor that cannot save one goes by it, and keeps trying. A restart then finds an
earlier catalog, as on a host that was down: a replaced log server is fenced off, and a source that the catalog lacks is parked. What counts on more waits for the save:

- A log server reports that its catalog is unsaved, and then does not count as having taken over. A restart would forget the mark, and let the leaver in again.
- No log server starts on the host, and no node is sent there.
- A catalog that does not follow from the last is not taken, as names of folders may have another meaning in it.

**The cost.** Two more open files in each node. Another host's log server cannot be drained while one of its two peers is on such a host.

**The tests.** `a_host_whose_disk_takes_no_catalog_is_drained` in `cli/tests/cluster/hosts.rs`, and
`the_nodes_of_a_host_that_cannot_save_a_catalog_go_by_it_and_start_again_without_it` in `supervision.rs` there. And
`a_replica_whose_host_cannot_save_the_catalog_takes_over_from_no_other_but_can_be_drained` in `sim/src/moves.rs`.
