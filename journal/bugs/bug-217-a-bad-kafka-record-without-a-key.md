# Bug 217: a bad Kafka record without a key left the earlier row in place

**How it showed.** With `--skip-bad-rows`, a record that does not fit deletes the row with its key, so that the source has nothing that is out of date. If the key was only in the record's value, the old row stayed.

**Found by.** A tester of the connectors, by reading.

**The cause.** The feed made a tombstone of the record's Kafka key alone.

**The fix.** Without one, it takes the key's columns from the value, as for a record that fits. If they do not fit either, nothing is deleted.

**The cost.** None. A row that an earlier version has left goes with `--resnapshot`.

**The test.** `tests/bugs/kafka/217_a_bad_record_without_a_key.py`, with stand-in brokers. No Apache Kafka was used.

**Left as it is.** The tester also noted that the keys `a` and `"a"` are one row. Both forms are documented, and to notice that a topic mixes them the feed would have to remember each key's. The guide now warns of it.

## Again

A tester found that the old row still stayed if the value had half a surrogate pair or a number such as `1e999`, even in a field that is not fed, as the whole value was parsed.
Now only the fields that are needed are, so such a record fits, or else deletes its row. The test is `217_a_field_that_is_not_fed.py`.
A value that is no UTF-8, or has half a pair in a field's *name*, still counts as no JSON, and deletes nothing.
