# Bug 207: an equal `write` was dropped though its checkpoint had been replaced

**How it showed.** `write(checkpoint="importing")` met an outage, and was written later. One with the checkpoint `"done"` followed. The next `write(checkpoint="importing")` was confirmed at the old position, and `latest_write` still said `"done"`.

**Found by.** A tester of the clients.

**The cause.** To tell whether the first of two equal writes still stands, the Python and TypeScript clients looked only at its rows.

**The fix.** Another checkpoint of that producer undoes it too, so the equal `write` is a new transaction. That holds only once a caller has heard that a later write is in the log: a retry after a `send`, and several calls that have failed and are repeated in their order, are still written once.

**The cost.** A true retry that comes after a later, confirmed write is written again, and puts its own checkpoint back.

**The test.** `tests/bugs/207_equal_write_with_a_replaced_checkpoint.py`, for Python.

**A later attack.** The first form of the fix looked at the checkpoint before the rows, so a retry brought back a row that another producer had deleted, where it had raised `Ambiguous`. The checkpoint now counts only if the rows stand.
The test is `tests/bugs/207_retry_with_a_checkpoint_brings_no_row_back.py`.

## Checkpoints `a`, `b`, `a`

If two writes with the checkpoints `a` and `b` both met an outage, a third with `a` was confirmed as a retry of the first, and the checkpoint stayed `b`. So it was after a `flush` too.

**The fix.** Nothing tells that call from a retry, so it raises `Ambiguous`, as it does when a failed `write` has undone the first one's rows. To write the checkpoint anew was not chosen:
after a true retry it would stand before rows that are written, and a program that restarts from it would write them twice.

**The cost.** Failed writes with different checkpoints that are repeated in their order now raise `Ambiguous`, but for the last. They are still written once, and the error has the receipt.

**The tests.** `tests/bugs/207_checkpoint_after_….py`, two scripts, and `an equal write is not confirmed once its checkpoint has been replaced` in `doubt.test.ts`, which covers the first fix too.
The Rust client does not have the bug: it takes no call for the retry of another.

**Still open.** If `b` was given to `send`, and nobody has heard that it is written, the third call is still confirmed at the first one's position. `test_a_batch_that_was_given_up_is_sent_again_unchanged_though_more_has_come_up`
makes these very calls, and demands that answer and no further transaction, so no fix can keep that promise. `tests/bugs/open/207_checkpoint_after_a_send.py` is expected to fail.
