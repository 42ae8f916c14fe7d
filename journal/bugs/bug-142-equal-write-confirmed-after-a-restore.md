# Bug 142: after a restore, a client confirmed a write that it had not made

**Found by.** A tester of the clients and connectors.

**How it showed.** A `write` raised `Unavailable`, and was written later. The cluster was restored to before it. An equal `write` got the old position, and wrote nothing.

**The cause.** The check of [bug 30](bug-30-clients-guess-a-retry.md) read only what followed the first write, and took an empty page to mean that it stood.

**The fix.** Python and TypeScript first ask whether the log still has that `seq`. If not, the call is a new transaction, which is [refused](bug-141-producers-write-on-top-of-a-restore.md).

**The cost.** One more request in that check.

**The test.** `tests/bugs/142_equal_write_is_confirmed_after_a_restore.py`. TypeScript's twin of the fix has no test of its own.
