# Bug 316: both sinks cut off a slow target

**Found by** an independent test of the clients and connectors.

**How it showed.** A table with a slow trigger, or a receiver that was busy before it read, lost its connection after 10 s. The sink then sent the same diff again, for ever.

**The cause.** Both sinks set `TCP_USER_TIMEOUT` to the lease, so as to notice a dead host. Linux also counts against it the time for which a live peer's window is closed.

**The fix.** The Postgres sink [sends bulk only to temporary tables](../sink-staging.md), and sends nothing while a trigger runs. So it keeps the timeout.

The webhook keeps it for bodies of up to 8 KiB, which fit a window. A larger body has no such timeout, and gets a new connection, whose handshake must end within the lease. Keepalives cover the wait for the answer. Without the timeout for all bodies, a sink that is cut off would have kept its lease for 30 s.

**The cost.** A handshake for each POST of over 8 KiB. A host that dies in the middle of such a body is noticed only when the POST's time is up.

**What that fix missed.** An independent test of it found that a diff of middle size to a locked table still timed out, as Postgres waits for the lock before it reads the parameters. Now the sink takes the locks first for a list of over 8 KiB, at the cost of a round trip.

**The test.** `tests/system/sinks/test_slow_targets.py`.
