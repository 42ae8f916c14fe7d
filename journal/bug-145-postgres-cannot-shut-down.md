# Bug 145: while the cluster was down, a feed kept Postgres from shutting down

**Found by.** A tester of the clients and connectors.

**How it showed.** Postgres took no connections, and did not stop, for as long as the feed could not write its last transaction.

**The cause.** Postgres waits until all that it has sent is confirmed. The feed confirms only what is durable, and its answers kept the connection from timing out.

**The fix.** After being asked in vain for 3 s, the feed says what it has received, and names no flushed position. That ends the wait, and does not move the slot.

**The cost.** Such a shutdown takes 3 s longer than without a feed.

**The test.** `tests/bugs/145_postgres_cannot_shut_down.py`.

**A second tester's attack on the fix** found what is **still open**. Once the feed's queue is full it reads nothing, and so never hears the question. Postgres then waits for `wal_sender_timeout`, a minute by default.
To close the connection after some seconds without room would also do so under ordinary backpressure, and a large transaction might then never get through. A thread that asks Postgres whether it is shutting down has not been tried.
`tests/bugs/open/145_…` is expected to fail.
