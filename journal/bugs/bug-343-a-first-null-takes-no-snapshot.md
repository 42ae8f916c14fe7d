# Bug 343: a first `--null` did not bring back skipped Kafka records

**Found by** an independent test of the clients and connectors.

**How it showed.** A feed had left out a record for its null. Started again with `--null`, it took no snapshot, and the row stayed missing.

**The cause.** A first `--null` was taken for harmless, which holds only if no record has been left out.

**The fix.** The checkpoint says whether one has, and then a new `--null` causes a snapshot. Earlier checkpoints do not say, so the changelog asks for one `--resnapshot`.

**The test.** `tests/system/feeds/test_a_new_null_brings_back_the_rows_that_were_skipped.py`.

**A test of the fix** dropped a `--null` for one run and gave it again, which still took no snapshot. Leaving a record out now forgets each `--null` that is not given.
