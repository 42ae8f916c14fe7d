# Bug 422: SIGTERM leaves a sink's target ahead of its acknowledged cursor

**Found by** following a lead of an independent test of the clients and connectors.

**How it showed.** A sink was stopped within an event, and started again after the retention. Its target's cursor was gone, so with `hold_above` it exited.

**The cause.** The signal's thread acknowledged the event before, while the sink went on applying. Only an acknowledged cursor outlasts the retention.

**The fix.** After a signal no event begins. The one under way has 5 s, and is acknowledged. A sink that is killed, or whose event takes longer, can still leave its target ahead. If then no sink runs for the whole retention, the cursor is gone, as the manual says.

**The cost.** A stop may take 5 s longer.

**The test.** `tests/system/sinks/test_webhooks.py`. It failed before the fix, and passes with it.
