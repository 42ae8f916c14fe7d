# Bug 489: on a slow link, clients neither wrote nor acknowledged

**Found by** an independent test of the clients.

**How it showed.** With one address, TLS and a round trip of 0.7 s, a Python producer never wrote. Python's and Rust's readers got events, and never acknowledged one.

**The cause.** Python gives each further attempt longer to connect, but its producer and its reader make one attempt at a time, so each was the first. Rust gave an acknowledgement 1 s, connection included.

**The fix.** Both count the attempts that have lately timed out, and give the next one longer: up to 2 s to connect in Python, and 5 s in all in Rust. Python at first forgot them at any success, and a test of the fix showed that another thread's requests then starved the reader. After an outage, a reader may therefore wait that long for a silent gateway. TypeScript's reader passed unchanged.

**The test.** `tests/system/clients/test_connections_that_are_slow_to_open.py`, which failed before the fix.
