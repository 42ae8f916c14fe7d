# Bug 368: a table that is dropped under a running sink stops it

**Found by** an independent test of the sinks' fixes.

**How it showed.** The sink exited with "relation does not exist", where the manual says that it takes a snapshot.

**The cause.** It looked for missing tables only when it connected.

**The fix.** It also looks when a diff fails for a missing table. If that is only one that a trigger uses, it still exits.

**The cost.** One more connection after such a failure.

**The test.** `tests/system/sinks/test_tables.py`.
