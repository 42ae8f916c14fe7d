# Bug 413: a sink changes the plans of the user's triggers

**Found by** an independent test of the clients and connectors.

**How it showed.** A trigger that took 0.6 s from psql for 50,000 rows was not done after 60 s.

**The cause.** The sink turned kinds of joins and scans off for its whole session.

**The fix.** The settings are made for one statement, and that statement resets them as its first step: after it is planned, and before any trigger runs. `SET LOCAL` alone would not do, as triggers run within the statement.

**The cost.** One more round trip for each list of deletes.

**The test.** `tests/system/sinks/test_a_trigger_is_planned_as_in_any_session.py`, and one in `test_tables.py` that compares the settings which each kind of trigger sees. Each failed before the fix, and passes with it.
