# Bug 436: in an outage, two feeds let Postgres refuse the application's updates

**Found by** an independent test of the fix of bug 427.

**How it showed.** With the cluster silent, a table lost its primary key and stayed in the publication far longer than the promised 2 s.

**The cause.** Only a session that streams watches the publication. The first feed ended its session to give way, and the standby could open none.

**The fix.** The fix of bug 427 is undone. A source that stands still is the lesser harm.

**The cost.** Bug 427 is open again.

**The test.** `tests/system/feeds/test_two_feeds_protect_their_database_during_an_outage.py`. It fails without the fix.
