# Bug 363: a sink without a password tries for ever

**Found by** an independent reading of the clients and connectors, and then reproduced.

**How it showed.** It logged "no password supplied; trying again", though a wrong login is to end it.

**The cause.** libpq gives no code for a failed login, and this message was not among those that are known to last.

**The fix.** It is now.

**The cost.** None.

**The test.** `tests/system/sinks/test_tables.py`.
