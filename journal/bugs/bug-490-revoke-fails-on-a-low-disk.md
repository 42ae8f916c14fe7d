# Bug 490: `revoke` failed while a disk was low

**Found by** an independent test of the operator's tools. The fix of bug 349 had caused it.

**How it showed.** With one log server below its low watermark, `revoke` exited with 1, and the token went on reading.

**The cause.** The registry's record of a token's time counted as an entry that needs room.

**The fix.** It needs none, like a change of the catalog. The cost is at most one small entry a second for each subject and gateway, where an issuer's clock is ahead.

**The test.** `tests/system/gateways/test_revocation_with_a_low_disk.py`, which failed before the fix.
