# Bug 310: the feed gives a generated column its default

**Found by** an independent test of the clients and connectors.

**How it showed.** The table had the row (1, 22, 1), whose last column was generated. The source got (1, 22, 0).

**The cause.** The feed's list of columns left generated ones out, so it took the column for absent. So it did with `isSsh`, which Postgres folds to `issh`.

**The fix.** A column is left to its default only if the table has none of that name, of any kind and in any letter case. Otherwise it gets the refusal that it would get without a default.

A changed scale, and `TRUNCATE` with a refill and with a restart, were tried too, and were right. A column that is added later was not: see [bug 367](bug-367-table-gains-a-defaulted-column.md).

**The cost.** Such a feed now stops.

**The test.** `tests/system/feeds/test_postgres_defaults.py`.
