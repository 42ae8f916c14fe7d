# Bug 145: while the cluster was down, a feed kept Postgres from shutting down

**Found by.** A tester of the clients and connectors.

**How it showed.** Postgres took no connections, and did not stop, for as long as the feed could not write its last transaction.

**The cause.** Postgres waits until all that it has sent is confirmed. The feed confirms only what is durable, and its answers kept the connection from timing out.

**The fix.** After being asked in vain for 3 s, the feed says what it has received, and names no flushed position. That ends the wait, and does not move the slot.

**The cost.** Such a shutdown takes 3 s longer than without a feed.

**The test.** `tests/bugs/145_postgres_cannot_shut_down.py`.

**A second tester's attack on the fix** found that a feed whose queue is full reads nothing, and so never hears the question. Postgres then waited for `wal_sender_timeout`, a minute by default.
To close the connection after some seconds without room would also do so under ordinary backpressure, and a large transaction might then never get through.
So while it waits for room, the feed asks its guard every 2 s. That makes a query, on a connection which a shutdown ends at once. The feed then lets go of the slot, and resumes at its durable checkpoint.
It costs that query, and what was queued is read again. The test is `tests/bugs/145_postgres_waits_for_a_feed_whose_queue_is_full.py`.
