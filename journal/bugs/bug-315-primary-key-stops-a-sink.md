# Bug 315: a primary key stops the Postgres sink

**Found by** an independent test of the clients and connectors.

**How it showed.** At the first row that changed, the sink exited with "duplicate key", and so did each restart.

**The cause.** An event lists inserts before deletes, and the sink wrote them as they came.

**The fix.** It [stages the event](../sink-staging.md), and then writes all deletes before any insert. Deferrable constraints wait for the commit, so a foreign key between two answers holds too.

**The cost.** Large lists of inserts are written twice. The staging's entry has the figures.

**The test.** `tests/system/sinks/test_tables.py`.
