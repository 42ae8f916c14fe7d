# Bug 319: a webhook's standby resumes from an old `409`

**Found by** an independent test of the clients and connectors.

**How it showed.** A sink that had had a `409`, lost its lease and took over much later exited and asked for `--resnapshot`.

**The cause.** It kept the cursor of that `409` until one of its own POSTs succeeded.

**The fix.** It forgets that whenever it asks for the lease.

**The cost.** After a failure, one more POST may get a `409`.

**What that fix missed.** An independent test of it found that each `502` made the sink forget the `409` too, so a receiver that failed every other POST never caught up. Now the sink forgets it only when the acknowledged cursor has moved, which can cost one more `409`.

**The test.** `tests/system/sinks/test_webhooks.py`.
