# Bug 427: a Postgres feed that was cut off from the cluster kept the slot from its standby

**Found by** an independent test of the clients and connectors, as a lead.

**How it showed.** The source stood still for as long as the first feed could reach Postgres but no gateway. A standby that was cut off took the slot, and kept it likewise.

**The cause.** The slot's lock lasts as long as the connection to Postgres, and a feed waits for the cluster without end.

**What was built.** A standby shows itself by a shared advisory lock. A feed that has found the cluster unavailable for 15 s, and sees that lock, ends its session and drops what it has queued, as if it had been killed. It stands by once it reaches the cluster again.
A feed that gets the slot first asks the cluster, and lets go if that does not answer. A lone feed keeps its session, so that an outage costs it no snapshot.

**Its cost.** A feed cannot tell an outage of the cluster from its own. So with two feeds, one of over 15 s restarts a snapshot that was under way, and a harmful migration is meanwhile noticed only at each new attempt.
A feed that is cut off in the moment between that question and its first write, or within the one change that fills its queue twice, still keeps the slot.

**Why it was undone.** Between sessions nobody watched the publication, so Postgres refused the application's updates after a harmful migration (bug 436). That is worse than a source that stands still.

**The fix.** A standby now holds the shared lock only while the cluster answers it, and a feed gives way only after it has seen that lock for 15 s without an answer of its own. So an outage of the cluster ends no session, and restarts no snapshot.
The cluster is asked on another thread. A feed that gets the slot takes the producer over on another thread too. Meanwhile it protects the publication, and gives way by the same rule. That thread then writes nothing on top of a later state, so it fences nobody. One that has given way does not wait for its writer, and so stands by at once.

A thread that watches the publication between sessions would have needed a fourth connection to Postgres.

**The cost of that.** While there is a standby, each feed asks the cluster every 2 s. A feed that blocks within one change looks for no standby, but it sends no feedback either, so `wal_sender_timeout` ends its connection.

**The test.** `tests/system/feeds/test_a_feed_that_is_cut_off_gives_way.py`, which was an expected failure before. `test_two_feeds_protect_their_database_during_an_outage.py` holds what the first attempt broke.
