# Bug 145: while the cluster was down, a feed kept Postgres from shutting down

**Found by.** A tester of the clients and connectors.

**How it showed.** Postgres took no connections, and did not stop, for as long as the feed could not write its last transaction.

**The cause.** Postgres waits until all that it has sent is confirmed. The feed confirms only what is durable, and its answers kept the connection from timing out.

**The fix.** After being asked in vain for 3 s, the feed says what it has received, and names no flushed position. That ends the wait, and does not move the slot.

**The cost.** Such a shutdown takes 3 s longer than without a feed.

**The test.** `tests/bugs/145_postgres_cannot_shut_down.py`.
