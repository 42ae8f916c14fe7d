# Bug 207: an equal `write` was dropped though its checkpoint had been replaced

**How it showed.** `write(checkpoint="importing")` met an outage, and was written later. One with the checkpoint `"done"` followed. The next `write(checkpoint="importing")` was confirmed at the old position, and `latest_write` still said `"done"`.

**Found by.** A tester of the clients.

**The cause.** To tell whether the first of two equal writes still stands, the Python and TypeScript clients looked only at its rows.

**The fix.** Another checkpoint of that producer undoes it too, so the equal `write` is a new transaction. That holds only once a caller has heard that a later write is in the log: a retry after a `send`, and several calls that have failed and are repeated in their order, are still written once.

**The cost.** A true retry that comes after a later, confirmed write is written again, and puts its own checkpoint back.

**The test.** `tests/bugs/207_equal_write_with_a_replaced_checkpoint.py`, for Python. TypeScript's part has no test.

**A later attack.** The first form of the fix looked at the checkpoint before the rows, so a retry brought back a row that another producer had deleted, where it had raised `Ambiguous`. The checkpoint now counts only if the rows stand.
The test is `tests/bugs/207_retry_with_a_checkpoint_brings_no_row_back.py`.

**Still open.** Nothing tells such a retry from a new write, and the clients promise to take it. So if two writes with the checkpoints `a` and `b` both meet an outage, a third with `a` is taken for a retry of the first. It is confirmed, and the checkpoint stays `b`.
`tests/bugs/open/207_checkpoint_after_two_writes_met_an_outage.py` shows it for Python, and is expected to fail.
So it is after a `flush` too, as calls that have failed may still be repeated then: `tests/bugs/open/207_checkpoint_after_a_flush.py`.
