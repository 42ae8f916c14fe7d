# Bug 218: a Postgres that ended while it checked the feed's password ended the feed

**How it showed.** The feed exited with `SCRAM authentication failed: FATAL: terminating connection due to unexpected postmaster exit`.

**Found by.** `test_the_sum_of_balances_never_changes_whatever_is_killed`, run with an unoptimised build, in which SCRAM is slow.

**The cause.** `pg_walstream` takes any error during SCRAM for one of authentication, after which the feed does not connect again.

**The fix.** One of the class `57P`, with which Postgres goes down, counts as a lost connection. A feed's first connection still has to succeed.

**The cost.** None.

**The test.** `tests/system/feeds/test_postgres_sessions.py`.
