# Bug 195: a Postgres feed did not notice that its connections were lost in silence

**How it showed.** Their packets were dropped, as by a NAT that has forgotten them. After 200 s the feed had neither connected again nor said anything, and its source stood still.

**Found by.** A tester of the connectors.

**The cause.** Its feedback each second keeps TCP's keepalives from starting, so only the kernel's quarter of an hour of retransmissions would have ended them. Bug 154 had set timeouts at the server's end alone.

**The fix.** Its connections have a `tcp_user_timeout` of 30 s, unless `--database` gives one. A limit on the stream's silence was not added: Postgres can be silent for minutes while it decodes, and would begin again each time.

**The cost.** A partition of over 30 s means a new connection. Behind a proxy that goes on acknowledging, the feed still waits until that gives up.

**The test.** `tests/bugs/195_postgres_feed_notices_a_silent_loss.py`.

## Again, during a snapshot

A tester measured 129 s where the feed was waiting for an answer. The timeout counts only while something is unacknowledged, and the first keepalive left after 120 s. The connection that reads the tables had no timeout at all.
All three now have it, and send keepalives after 10 s of silence and then every 5 s, unless `--database` says otherwise. A `tcp_user_timeout` below 15 s needs those lowered too.
The test is `tests/bugs/195_a_silent_loss_during_the_snapshot.py`.
