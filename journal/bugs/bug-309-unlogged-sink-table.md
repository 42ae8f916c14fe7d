# Bug 309: an unlogged table lacks rows while its cursor is current

**Found by** an independent test of the clients and connectors.

**How it showed.** A crash of Postgres emptied the table. The sink went on from its cursor, and logged nothing.

**The cause.** Of a table that existed, the sink checked only the columns, and only once.

**The fix.** It now refuses each kind of table that it cannot keep equal, as listed in [the manual](../../docs/sinks.md#your-own-tables), when it takes one on and whenever it connects. A crash always ends its connection. If a table in use proves unlogged, the sink also deletes its cursor: after `SET LOGGED` nothing else would show the loss.

**The cost.** Some queries of the catalog for each table at each connection: with 1,000 tables, one start on a busy machine took 7 s. Tables that worked until something went wrong, such as one with a cascading foreign key, are now refused.

**What that fix missed.** An independent test of it found that the cursor stayed if another check failed first, as for an unlogged table of changes. Now such a failure also looks for unlogged tables in use.

**The test.** `tests/system/sinks/test_tables.py`.
