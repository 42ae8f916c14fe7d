# Bug 325: another tenant's lag expired a subscription's cursor

**Found by** an independent test of queries and subscriptions.

**How it showed.** A cursor between `unchanged_since` and the acknowledged one got `410` while another tenant's reader waited at a held diff.

**The cause.** The cursor was moved up to the acknowledged one only if the gateway had forgotten its cut, and it kept that cut for the other reader.

**The fix.** It is moved up once it is below the floor.

**The test.** `tests/system/cursors/test_a_cursor_before_an_acknowledged_progress_stays_valid.py`.
