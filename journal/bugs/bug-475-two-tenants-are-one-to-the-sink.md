# Bug 475: two tenants were one to the Postgres sink

**Found by** a reading of how texts are stored, and then reproduced.

**How it showed.** Two tenants' names differed only in a NUL and U+FFFD. The sink of one took over the other's tables, where it should have been refused. By the same code, `behind` had only one of them.

**The cause.** Postgres cannot store a NUL, and in a tenant's name the sink replaced it with U+FFFD.

**The fix.** Names are escaped as the symbols of rows are, by one function. A row of `cutwater_sinks` that version 0.6.0 has written has no `changes`. It is compared in the old spelling, and gets the new one with its next event.

**The cost.** A name with a NUL or U+FFFF is spelled otherwise in `cutwater_sinks`.

**The test.** `tests/system/sinks/test_tenants_stay_apart_in_postgres.py`. It failed before the fix, and passes with it.
