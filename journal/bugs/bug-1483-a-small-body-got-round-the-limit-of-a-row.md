# Bug 1483: a small body got round the limit of a row

**Found by** an independent test of the fix of [bug 1332](bug-1332-a-write-that-could-never-fit-was-told-to-retry.md).

**How it showed.** A body of 660 kB with `1e20` in its documents stored a row of 2.9 MB, which got `413` when it was written again as it was read.

**The cause.** Rows were measured only if the body exceeded their limit.

**The fix.** They are if the entry does.

**The test.** `tests/system/gateways/test_a_row_is_limited_in_canonical_form.py`.
