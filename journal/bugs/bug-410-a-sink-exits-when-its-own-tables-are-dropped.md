# Bug 410: a sink exits when its own tables are dropped

**Found by** an independent test of the clients and connectors.

**How it showed.** After `DROP TABLE alarms, cutwater_sinks, cutwater_sink_tables`, a running sink exited with "relation does not exist".

**The cause.** The fix of bug 368 looked for a missing table among the listed ones, and the list was gone too.

**The fix.** After any complaint of a missing table, the sink begins again from the target's checkpoint, as a restart would. It exits only if the same complaint comes again at the same cursor, as for a table that a trigger uses.

**The cost.** Such a trigger fails twice before the sink exits.

**The test.** `tests/system/sinks/test_a_sink_outlasts_the_drop_of_all_its_tables.py`. It failed before the fix, and passes with it.
