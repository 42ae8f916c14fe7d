# Bug 348: one expired certificate ended clients for good

**Found by** an independent test of the clients and connectors.

**How it showed.** At a failover, each watch that next tried the one host with an expired certificate ended, though another gateway was sound.

**The cause.** All three clients took any certificate error for a mistake in their own setup.

**The fix.** They do so only if they have never been served, and every gateway fails in that way. Otherwise it is that gateway's failure, like any other. The cost: if all certificates expire under a running client, it retries until its timeout before it says so.

**The test.** `tests/system/clients/test_one_expired_certificate_ends_no_client.py`.
