# Bug 345: a memory that was lowered at a restart voided a cursor

**Found by** an independent test of the operator's tools.

**How it showed.** On one host, a program's `memory` was lowered in the network file and `up` restarted. An acknowledged cursor of some seconds before got `410`, though the program now fitted.

**The cause.** The program replayed the retention under the new limit, and a gap was laid over cuts that had been served.

**The fix.** The new first catalog inherits each program's highest `memory`, beside the quotas of bug 344, and only new cuts are held to the lower one. Staging the file as a revision was considered and not built: it is refused if the program does not fit, and it would end the following of `up`'s flags.

**The cost.** Until a revision replaces the program, each replay may take the former memory. A `ulimit` still bounds that.

**The test.** `tests/system/cursors/test_a_memory_that_is_lowered_at_a_restart_voids_no_cursor.py`.
