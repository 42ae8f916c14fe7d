# Bug 1082: no client acknowledged the cursor that it was given

**Found by.** An independent test of subscriptions.

**How it showed.** A reader stored a diff's cursor, and ended before that was acknowledged. Its successor waited at a held diff for longer than the retention, reconnected, and got `410`.

**Cause.** A client acknowledged only events that it had handed out, and none comes during a hold. Sinks had the same fault as bug 423.

**Fix.** All four clients count the given cursor as applied once a stream has opened after it. By then the cursor is checked, and a standby has the lease. A reader that only looks still acknowledges nothing.

**Cost.** At most one more acknowledgement for each call of `subscribe`.

**Test.** `test_a_reader_with_its_own_cursor_outlasts_a_long_hold` in `tests/clients/test_subscribing.py`, with and without a lease.
