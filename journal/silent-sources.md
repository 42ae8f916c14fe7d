# Sources that fall silent

**The problem.** A dead feed looked like a quiet region: watches got fresh `progress`, and all nodes were healthy.

**Who decides.** A gateway could compare the positions at two cuts, but it has only those since the floor, which may be nearer than the period, and a replay could then differ from the first reading.
The cut log's leader could list the stale sources in each entry, but it decides with several cuts in flight, and would call a source stale whose write is in one of them.
So the entries record only what is *expected*, when that changes, and the cut log's state machine works out the rest. A cluster that expects nothing pays nothing.

**How a feed is known.** By a flag on its writes, and not by its producer's name, which any program may use. The source's leader passes the flag on with its head, and the cuts keep it. The source's own state could keep it instead, but then a new
leader of the cut log would not know of it while that source's servers are down, which is when it matters.

**The heartbeat** has no producer. One under the feed's own `seq` would have to know whether a transaction is open, and a mistake there would show half of one. It is sent only after the feed's reading thread has heard from upstream:
the writing thread alone would go on while Kafka's brokers are gone.
