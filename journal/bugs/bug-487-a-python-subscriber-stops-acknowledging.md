# Bug 487: a Python subscriber stopped acknowledging

**Found by** an independent test of the clients.

**How it showed.** A reader's function for tokens raised once, as its file was missing. The reader went on, but acknowledged nothing more and lost its lease, so that a standby handled the same diff.

**The cause.** The thread that acknowledges outlasted only the client's own errors.

**The fix.** It outlasts any exception, and tries again at its next turn, as TypeScript's does. It costs nothing.

**The test.** `tests/system/clients/test_a_subscriber_outlasts_a_failure_of_its_function_for_tokens.py`, which failed before the fix.
