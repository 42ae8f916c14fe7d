# Bug 299: a forgotten cut had today's columns

**Found by** an independent test of queries and subscriptions.

**How it showed.** `columns?cursor=` with a cursor below the floor gave the columns of a later query of that name.

**The cause.** The gateway turned a cut that it had forgotten into no position, which the registry takes for now.

**The fix.** Such a cursor has the acknowledged position if the acknowledgement covers it, and is otherwise `410`. So is one whose query the registry no longer has. The cost: an old cursor that is not acknowledged is refused even if nothing has changed since, because nothing records at which cut a subscription changed.

**The test.** `tests/system/subscriptions/test_columns_are_those_at_the_cursor.py`.

**A test of the fix** showed that this cost a slow Postgres sink its stream: it asked for the columns of an event that had fallen below the floor while it waited for a lock. So a gateway now remembers at which forgotten cuts the registry moved, in at most 4 MiB, and refuses only what lies before those or its own start. The test is in `tests/system/sinks`.
