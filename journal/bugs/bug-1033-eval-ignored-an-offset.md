# Bug 1033: `eval` and `test` ignored a time's offset

**Found by** an independent test of the clients and connectors.

**How it showed.** `--now 2027-01-04T10:30:00.250+01:00` was taken for 10:30 UTC.

**The cause.** They had a parser of their own, with `humantime::parse_rfc3339_weak`, which drops an offset after a fraction.

**The fix.** They use that of `restore --at`, which now reads a time without an offset with `jiff` too.

**The cost.** None.

**The test.** `tests/system/language/test_a_time_with_an_offset_is_not_taken_for_utc.py`.
