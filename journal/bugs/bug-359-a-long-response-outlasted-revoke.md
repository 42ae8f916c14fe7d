# Bug 359: a long response went on after `revoke`

**Found by** an independent test of the operator's tools.

**How it showed.** A tenant read an answer of 40 MB slowly. 30 MB of it came over 20 s after `revoke` had succeeded. `show` did the same.

**The cause.** Watches and paged responses each checked the token again, and the other bodies did not. Their connection did so only every 30 s.

**The fix.** The listener wraps every response but a stream of events, and checks the token before each frame after the first. It divides large frames, so documents that are made whole are covered too.

**The cost.** One check for each frame, of at most 256 KiB.

**The test.** `tests/system/gateways/test_revocation_ends_a_long_response.py`.

**A test of the fix** found that a gateway which lacks the revocation sent the rest of an `ask`. The body now checks the lease too.
