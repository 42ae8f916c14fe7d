# Bug 412: a broken TLS handshake counts as a wrong login

**Found by** an independent test of the clients and connectors.

**How it showed.** With `hostssl` and the default `sslmode`, one connection that broke in its handshake ended a feed or a sink. So did a restart of Postgres, if another host of the URL refused the login.

**The cause.** libpq joins the messages of all its attempts, and one lasting refusal among them counted for all.

**The fix.** The login is wrong only if every attempt was refused. The exception is an attempt by IPv6 beside a refusal by IPv4 at the same name and port, or the reverse. Otherwise a wrong password at `localhost` would be tried for ever.

**The cost.** While one host of several is down, a wrong password gets warnings and no exit.

**The test.** `tests/system/sinks/test_one_broken_tls_handshake_ends_no_feed_or_sink.py`, and one in `test_tables.py`. Each failed before the fix, and passes with it.
