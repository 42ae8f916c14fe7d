# Bug 329: one batch passed `alone_backlog` many times over

**Found by** an independent stress test.

**How it showed.** A batch of 300,000 transactions that were `alone` was taken, and the next write waited behind them for minutes.

**The cause.** The leader looked only at the backlog before a batch, and neither at what that would add nor at the batches in flight.

**The fix.** It counts both, and answers `503` until there is room. A batch that could never fit gets `413` from the gateway, unless it may be a retry. The producers of the three clients put at most 16,384 transactions into a batch.
An independent test of this fix found that the leader counted retries too, so that of a batch larger than the backlog got `503` for ever. It now admits any write whose `seq` has been used, as that adds nothing.

**What it costs.** In a source that is `alone`, every transaction of a batch counts, as nobody knows beforehand which change something. A producer of 0.6.0 may make a batch that is now refused.

**The test.** `test_no_batch_takes_a_source_beyond_its_backlog` and the two after it, in `tests/system/causes/test_alone.py`.
