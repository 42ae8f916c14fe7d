# Bug 499: `cutwater write` rounds the numbers of a `meta`

**Found by** an independent test of the operator's tools.

**How it showed.** 0.9999999999999999 and an integer of 30 digits are logged as other numbers. Rows are not affected.

**The cause.** The gateway keeps a `meta` as text, but the Rust client holds it as a `serde_json::Value`.

**The fix.** The feature `float_roundtrip` mends the fraction. The integer is open: it needs `Meta` to keep its text, and a `RawValue` cannot be read within the flattened documents that hold one.

**The cost.** Fractions are read more slowly, which was not timed.

**The test.** `tests/system/clients/test_write_keeps_the_numbers_of_a_meta.py`, whose integer is expected to fail.
