# Bug 181: TypeScript confirmed an equal `write` that it had dropped while the first was in flight

**How it showed.** A `write` ended in `Unavailable`, and its next attempt was written without an answer. Another producer deleted the row. An equal `write` then gave a position, and the row was absent.

**Found by.** A tester of the clients. A mend of bug 143 had brought it.

**The cause.** An attempt counted as in doubt only once it had ended. So the first call seemed to be yet to come.

**The fix.** One that is under way is in doubt, as in Python.

**The cost.** None.

**The test.** `tests/bugs/181_typescript_attempt_in_flight_is_in_doubt.py`.
