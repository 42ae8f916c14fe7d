# Bug 1483: a small body got round the limit of a row

**Found by** an independent test of the limits of a write.

**How it showed.** A body of 660 KB with documents full of `1e20` stored a row of 2.9 MB. The same row, as it was read back, got `413`.

**The cause.** The rows were measured only if the body was over their limit, but a document's canonical form can be longer than its text.

**The fix.** They are measured if the encoded batch is over it. That costs nothing more for a small write.

**The test.** `tests/system/size/test_a_rows_limit_counts_its_canonical_form.py`.
