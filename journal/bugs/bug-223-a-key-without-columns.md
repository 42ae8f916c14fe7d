# Bug 223: a key without columns was listed as none, so a client confirmed a write that it dropped

**How it showed.** With `keys.firewall = []` a relation has at most one row. A `write` of `closed` met an outage, one of `open` followed, and the next of `closed` was confirmed as a retry of the first. The row stayed `open`.
And `cutwater write --file` was refused for two rows of one key, where the last is to count.

**Found by.** A tester of the clients.

**The cause.** The list of a source's relations left out an empty `key`. So clients and feeds took the relation for a plain set, and saw nothing undo the first write.

**The fix.** The list has `"key": []`, and the Python client and the feeds tell that from none. TypeScript did already.

**The cost.** In Rust, `status::Relation::key` is an `Option`. A gateway of an earlier version still leaves it out.

**The test.** `tests/bugs/223_a_key_without_columns_is_a_key.py`.

**A later attack.** With the fix, a Kafka feed took every record's key for that one, so any tombstone deleted the row. It now ignores such a relation's records' keys, as before.
The test is `tests/bugs/kafka/223_a_tombstone_spares_the_row_of_a_key_without_columns.py`.
