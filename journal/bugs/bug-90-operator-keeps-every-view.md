# Bug 90: the operator's evaluator kept every view that was ever queried

**Found by.** The review of 0.2.0.

**How it showed.** After a few deleted queries, each new one read as `409`, and `cutwater_view_rows` never fell.

**The cause.** A view was opened for its first reader, and closed only by a revision.

**The fix.** The task that removes a view's last reader forgets its rows, and its stream and its queue are closed. A later query opens it anew.

**The cost.** That query waits for a snapshot of the view.

**The test.** `the_operator_lets_go_of_a_view_with_its_last_reader_and_can_read_it_again` in `crates/query/tests/query/cuts.rs`.
