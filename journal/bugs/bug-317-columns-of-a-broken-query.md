# Bug 317: a sink looped on a query that a revision had broken

**Found by** an independent test of the clients and connectors.

**How it showed.** A lagging Postgres sink replayed the event that added the query, asked for its columns, and got `query_failed` without end.

**The cause.** The gateway compiled the old text against the present network.

**The fix.** A query declares its answer's columns itself, so they are read from its declarations, and no network is needed.

**The test.** `tests/system/subscriptions/test_a_sink_passes_a_query_that_a_revision_broke.py`.
