# Bug 499: `cutwater write` rounds the numbers of a `meta`

**Found by** an independent test of the operator's tools.

**How it showed.** 0.9999999999999999 and an integer of 30 digits are logged as other numbers. Rows are not affected.

**The cause.** The gateway keeps a `meta` as text, but the Rust client holds it as a `serde_json::Value`.

**The fix.** A `Meta` keeps its text, and the gateway's check has moved into it. Serde drops that text within flattened documents, so in an explanation the `meta` belongs to the node and not to its kind. The JSON is the same. The feature `arbitrary_precision` was not tried: it changes how every number is read within such documents.

**The cost.** In Rust a `Meta` is parsed from text, and is no map. Fractions are read with `float_roundtrip`, which is slower, and was not timed.

**The tests.** `tests/system/clients/test_write_keeps_the_numbers_of_a_meta.py`, for `write`, `why` and `watch`. They failed before the fix.
