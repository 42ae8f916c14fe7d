# Bug 1164: a provider's old lead never expired while its time was unknown

**Found by** an independent test of the fix of bug 1012.

**How it showed.** Long after a clock had been corrected, a revocation locked its subject out for ten minutes.

**The cause.** A gateway that knew no time took the last record to run on for ever, to make up for records that only tokens renewed. It was never released.

**The fix.** That is deleted, as [bug 1167](bug-1167-a-lead-that-no-token-had-shown.md) has the record renewed without tokens.

**The test.** `tests/system/gateways/test_a_corrected_clock_lengthens_no_later_revocation.py`.
