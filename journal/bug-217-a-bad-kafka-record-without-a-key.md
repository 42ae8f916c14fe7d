# Bug 217: a bad Kafka record without a key left the earlier row in place

**How it showed.** With `--skip-bad-rows`, a record that does not fit deletes the row with its key, so that the source has nothing that is out of date. If the key was only in the record's value, the old row stayed.

**Found by.** A tester of the connectors, by reading.

**The cause.** The feed made a tombstone of the record's Kafka key alone.

**The fix.** Without one, it takes the key's columns from the value, as for a record that fits. If they do not fit either, nothing is deleted.

**The cost.** None. A row that an earlier version has left goes with `--resnapshot`.

**The test.** `tests/bugs/kafka/217_a_bad_record_without_a_key.py`, with stand-in brokers. No Apache Kafka was used.

**Left as it is.** The tester also noted that the keys `a` and `"a"` are one row. Both forms are documented, and to notice that a topic mixes them the feed would have to remember each key's. The guide now warns of it.
