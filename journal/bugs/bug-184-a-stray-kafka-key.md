# Bug 184: one stray Kafka key stopped the feed for good

**How it showed.** A record with the key `{"ID": 9}` in place of `{"id": 9}` stopped the feed, and no flag got past it.

**Found by.** A tester of the connectors. A mend of bug 147 had brought it.

**The cause.** A key with a foreign field was never left out, as an earlier version may have made a row of it, which would then stay.

**The fix.** A key that would make no row anyway is an ordinary bad record. Any other is left out in a run with both `--skip-bad-rows` and `--resnapshot`, which has no earlier row. The error says so.

**The cost.** Each later such key takes another snapshot, if the feed has been started without that flag since.

**The test.** `there_is_a_way_past_a_key_with_a_field_too_many` in `cli/tests/kafka.rs`.
