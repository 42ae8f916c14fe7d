# Bug 191: `cutwater write` confirmed lines that were JSON rows, and wrote nothing

**How it showed.** `echo '["vm-1", 22]' | cutwater write db` printed a position. The log had an empty transaction of the producer `vm-1`, with `seq` 22.

**Found by.** A tester of the clients.

**The cause.** The derived decoder of a transaction also takes an array, member by member.

**The fix.** The command takes only an object, as the gateway does.

**The cost.** None.

**The test.** `tests/bugs/191_write_refuses_a_row_for_a_transaction.py`.
