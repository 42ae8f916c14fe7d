# Bug 318: an ordinary trigger stops the Postgres sink

**Found by** an independent test of the clients and connectors.

**How it showed.** A trigger that named a table without its schema failed, and the sink exited.

**The cause.** The sink set its session's search path to `pg_catalog`, to keep other users' functions out of its statements. Triggers ran under that, and under its `row_security = off`.

**The fix.** The session keeps the role's path. Each statement that can fire a trigger names the schema of all its functions, operators and types. Queries of the catalog set the safe path around themselves. To put `pg_catalog` first would not have done, since a better match later in the path wins. Row security is checked for the sink's own tables.

**The cost.** None measured.

**The test.** `tests/system/sinks/test_tables.py`. One test there puts a failing namesake of the system's functions and operators first in the path.
