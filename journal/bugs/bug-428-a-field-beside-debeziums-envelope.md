# Bug 428: a field beside Debezium's envelope made a plain row of it

**Found by** an independent test of the clients and connectors, as a lead.

**How it showed.** With a column's name at the top of the value, as a transformation may add it, the other columns got their defaults or `--null`, and a delete inserted a row. Other extra fields did no harm.

**The cause.** Any fed column at the top marked a row of an audit table.

**The fix.** Such a value is read as an envelope where it shows that it is one, and refused where that is in doubt. Bug 435, which the first fix caused, has the rule and its cost. A column that is beside `after` and not within it does not fit.

**The test.** `tests/system/feeds/test_kafka_records.py`. It fails without the fix.

**A test of the fix** found the bug still there if `source` had been dropped too. `test_a_plain_record_is_no_debezium_event.py` shows that, and fails without the present rule.
