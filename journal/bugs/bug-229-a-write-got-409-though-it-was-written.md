# Bug 229: a write's only request got `409` though it was written

**How it showed.** Two writers used one producer with `consecutive`. A leader committed the first's write and died before its reply arrived. The second read that `seq`, and wrote the next. The first got `409`,
which says that nothing has changed. It was 2 of about 6,000 refusals in `tests/hunt/races.py`. No diff was wrong.

**Found by.** A tester, who held a record of clients' requests to the promises.

**The cause.** A gateway sends a write that has a producer to a new leader again, and handed on that attempt's conflict as the outcome of both. It is [bug 31](bug-31-refusal-of-a-retry-is-taken-for-the-outcome.md) within the gateway.

**The fix.** A conflict counts as no answer if an earlier leader may have acted on the write (`log-client/src/client.rs`). The client gets `503`, and so knows that a `409` to its retry leaves it in doubt.

**The cost.** A true conflict that meets a change of leader takes one more request.

**The test.** `tests/bugs/229_a_write_that_got_409_has_changed_nothing.py`.
