# Bug 367: a running feed keeps a default after the table has gained that column

**Found by** a search for more of bug 310.

**How it showed.** The relation's `zone` had the default 0, and the table lacked it. After `ADD zone int DEFAULT 7`, the feed went on with 0.

**The cause.** The fingerprint of the catalog covered only the columns that are fed.

**The fix.** It also covers any column with the name of one that is left to its default. While there is none, the fingerprint is as before, so no checkpoint changes.

**The cost.** The feed stops and asks for `--resnapshot`, as it did at its next start before.

**The test.** `tests/system/feeds/test_postgres_defaults.py`.
