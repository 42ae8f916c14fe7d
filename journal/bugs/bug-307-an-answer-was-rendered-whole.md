# Bug 307: the answer to an `ask` was rendered whole

**Who found it.** An independent test under stress.

**How it showed.** One `ask` of a tenant with a `memory` of 128 MiB grew the examiner, which all tenants share, by over six times that.

**The cause.** The tenant was charged for the encoded rows. Their JSON was then written into one buffer, and a control character takes six bytes there.

**The fix.** The sorted rows stay encoded, and are written value by value as the gateway asks for each part (`examiner/src/document.rs`). So are those of `show`. Charging for the JSON would have refused answers that fit.

**The cost.** The rows are copied once, to put them in order. The examiner's own thread writes each part.

**The tests.** `tests/system/quotas/test_memory_of_an_ask.py`, and `the_parts_add_up_to_the_sorted_rows`.

**A test of the fix** showed that `suppose` still rendered its document whole: 378 MiB for a quota of 64. A document is now a list of pieces, each JSON or encoded rows, and each query's diff stays encoded until its part is taken.
`tests/system/preview/test_a_previewed_write_keeps_to_its_tenants_memory.py` was seen to fail with ccd38e1d. The encoded diffs of all tenants are still held together, up to 500,000 rows.
