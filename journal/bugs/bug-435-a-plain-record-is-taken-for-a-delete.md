# Bug 435: a plain Kafka record was taken for a delete or a truncation

**Found by** an independent test of the fix of bug 428.

**How it showed.** A record of an audit trail with `op` and an object `source` deleted a row, or all, if it lacked an optional field.

**The cause.** Any missing column counted as proof of an envelope.

**The fix.** A value with a column at its top and Debezium's `op` is now one of three things.

- It is a plain row if it names no `source.connector` and its `before` and `after` cannot hold the row. So it is too if it names none and they have another key, or if `op` is fed and every column is at the top.
- It is an envelope if `op` is not fed, and it names a connector and has `before` or `after`. Without a connector it must have both, and the only columns at its top must repeat the key within them, with others missing.
- Anything else does not fit, and the error says how to settle it.

**The cost.** Some rows of audit tables that were taken now stop the feed. One that has exactly the shape of an envelope, as above, cannot be told from one.

**The test.** `tests/system/feeds/test_a_plain_record_is_no_debezium_event.py`. It fails without the fix.
