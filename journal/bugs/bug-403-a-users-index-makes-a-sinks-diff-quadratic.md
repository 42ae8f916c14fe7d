# Bug 403: a user's index makes a sink's large diff quadratic

**Found by** an independent test of the clients and connectors.

**How it showed.** With an index on `port`, a diff of 100,000 rows with one port was not applied after 60 s. For inserts that came with the first fix of bug 365.

**The cause.** The sink looked each row up by its hash and by its columns. By stale statistics the user's index found one row, so the planner took that.

**The fix.** The statement has no condition that another index could serve: the columns are compared within `IS TRUE`. The hashes are compared as rows, by `>=` and `<=`. That cannot be merged or hashed, so no scan of a whole index in its order is on offer either. Inserts are no longer looked up at all; see bug 365.

`= ANY` was tried first. From that the planner infers that the columns are not null. So once `VACUUM` had found the table empty, it scanned a partial index `WHERE port IS NOT NULL`, and 100,000 deletes took over 30 s, in Postgres 15 and 18.

**The cost.** Postgres cannot prune partitions by hidden columns, so a delete looks into each partition's index. 100,000 deletes took 2.6 to 6.3 s with 16 partitions, and 1.6 to 3.3 s without, on a busy machine.

**The test.** `tests/system/sinks/test_a_sink_keeps_up_though_its_table_has_an_index.py`, for inserts and for deletes. Each failed before the fix, and passes with it.
