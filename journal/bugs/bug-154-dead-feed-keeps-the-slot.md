# Bug 154: a feed whose machine died during a snapshot kept every other from taking over

**Found by.** A tester of the clients and connectors.

**How it showed.** Postgres got no FIN, and kept the dead feed's lock on the slot. The source stayed held for the 180 s that were watched, and by reading for over two hours.

**The cause.** `wal_sender_timeout` covers a connection only while it streams, and the feed turns the timeouts for idle ones off.

**The fix.** The feed has Postgres send TCP keepalives on its connections, which find a dead machine in 30 s.

**The cost.** A partition of 30 s breaks off a snapshot, which then begins again.

**The test.** `tests/bugs/154_dead_feed_in_a_snapshot_keeps_the_slot.py`.

**A second tester's attack on the fix** had the machine die while an answer was on its way, when TCP sends no keepalives. The connection with the lock now has `tcp_user_timeout` until it streams (`tests/bugs/154_dead_feed_with_…`).
The dead feed's `COPY` can still last for TCP's quarter of an hour, with its table's lock against `ALTER` and `TRUNCATE`. It keeps no other feed out.
