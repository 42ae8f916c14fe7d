# Bug 147: two Kafka keys that differed in a further field became one row

**Found by.** A tester of the clients and connectors.

**How it showed.** The keys had `id` and `region`, and the relation's key only `id`. A tombstone for one region deleted the row of the other.

**The cause.** The feed ignored a key's other fields.

**The fix.** A record with such a key does not fit. The error says to add the field to the relation's key.

**The cost.** A feed of such a topic stops until the relation is revised, even if the field never tells two keys apart.

**The test.** `nor_do_two_keys_that_differ_in_a_field_…` in `feed/src/kafka/topic.rs`.

**A second tester's attack on the fix** found that `--null` made a null and the value that stands for it one key. A key with that value no longer fits (`nor_do_a_null_and_the_value_that_stands_for_it`).

**A third tester** found that with `--skip-bad-rows` a tombstone was then left out for a row that had been fed, and that the advice to change `--null` left rows behind. Such a key now always stops the feed, and the advice names `--resnapshot`.
The checkpoint still does not say which `--null` it was written with.
