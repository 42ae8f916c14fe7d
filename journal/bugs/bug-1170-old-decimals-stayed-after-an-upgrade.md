# Bug 1170: after an upgrade, a tombstone missed a key that was in base 64

**Found by** an independent test of the fix to bug 1031.

**How it showed.** 0.8.0 had made the key `{"net": "A9Q="}` of a struct with a decimal. The new feed deleted `{"net": 9.80}`, so the row stayed for good. In values, old rows kept base 64 beside new rows with numbers.

**The cause.** The fix changed what a record becomes, and the checkpoint did not say which version had made the rows.

**The fix.** Every snapshot now leaves an `origin` in the checkpoint, which no earlier version did. A feed that goes on without one ends its attempt at the first record in whose fed fields it decodes such a decimal, before it writes that. It then takes a snapshot, or stops if records have expired.
A snapshot at every upgrade would have stopped all feeds of topics with a retention, though few have such decimals.

**The cost.** One snapshot for such a feed, or a stop until `--resnapshot`, even if no old row has a decimal. Until such a record comes, old rows are as 0.8.0 left them.

**The test.** `tests/system/feeds/test_a_kafka_feed_goes_on_from_the_rows_of_an_earlier_version.py`.
