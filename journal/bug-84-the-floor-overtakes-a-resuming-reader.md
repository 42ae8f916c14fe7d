# Bug 84: the floor overtook a reader that resumed from an acknowledged cursor

**How it showed.** A client that needed more than a tenth of the retention for its merged diff was cut off, and the id of that diff answered `410`.

**The cause.** The merged diff ends at the floor. The floor's next step dropped the diffs after it at the evaluator, and their cuts at the gateway.

**The fix.** Both keep what an open watch has yet to send: the evaluator its diffs, and the gateway its cuts and revisions. The floor itself is not held, so a slow reader
delays nobody. If the history is at its quota, and so loses its oldest diffs every second, the merged diff ends at the present instead.

**The cost.** Disk at the evaluator, within the tenant's `history`, where these diffs go first; and at the gateway, up to 2²⁰ cuts. Below the floor such a watch
lives only as long as its stream and its copy of the evaluator. After that the client resumes from the acknowledged cursor again.

**The test.** `the_floor_does_not_overtake_a_reader_that_takes_long_over_its_merged_diff` in `crates/gateway/tests/gateway/cursors.rs`.

**A later attack on the fix** found that a client which acknowledges each event was still stranded: the stream goes on below the floor, but its ids answer `410`.
`cutwater watch --ack` ended there, and the quarantine agent skipped to a snapshot. Both now go on until an id is taken, as `tests/test_catching_up.py` shows.

**Still open.** Such an id cannot be acknowledged, nor resumed from by a new stream. To take it unsaved would put a cursor that one restart loses in place of a good one. To save it
first would write the whole answer for each event. What is left to try is to hold the floor for such a reader, for a bounded time.
`a_merged_diff_that_took_long_to_read_can_be_acknowledged` is expected to fail.
