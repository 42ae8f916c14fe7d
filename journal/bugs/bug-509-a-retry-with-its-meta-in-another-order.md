# Bug 509: a retry with its `meta` in another order got `409`

**Found by** an independent check of a record against the promises.

**How it showed.** A write was sent again with the members of its `meta` in another order, as from a hash map. It got `seq_conflict`, though it had been written.

**The cause.** A write's digest had the text of its `meta`.

**The fix.** The digest adds up the members' hashes. The `meta` itself is kept as written. Entries from before format 11 keep their digest, which a retry may also match: to sort at the gateway would have refused a retry across the upgrade. The cost is one more pass over each `meta`. A first form parsed and sorted it, and a test of the fix stalled a source for 10 s with that. A string or number that is spelt otherwise still makes another write.

**The test.** `tests/system/gateways/test_a_retry_may_reorder_its_meta.py`, which failed before the fix.
