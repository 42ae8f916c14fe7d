# Bug 220: a plain Kafka key and one in quotes became one row

**How it showed.** A topic's keys were plain text. A tombstone for the key `"a"`, with its quotes, deleted the row of the key `a`, which the topic still had.

**Found by.** A reviewer of the feed.

**The cause.** Each key was taken for JSON if it parsed as a string or an object, whatever the topic's other keys were.

**An attempt, which was undone.** Where a relation's key is one symbol, bb802ff8 noted in the checkpoint whether the topic's first key was plain text or JSON. A key of the other form stopped the feed, as those of [bug 147](bug-147-two-kafka-keys-become-one.md) do,
and with `--skip-bad-rows` and `--resnapshot` was left out. A tester found that one stray first record, which was itself left out, then stopped the feed. Run as its error advised, it left out every good record and emptied the relation.
That is worse than the bug, which needs two keys that collide. To let only a record that fits set the form would still drop one half of a mixed topic by order of arrival. To stop for good would leave no way on, unless a new option named the form to keep.

**The wider fault.** Keys that name the same value in two spellings are one row too: `{"id":1}` and `{"id": 1}`, `"a"` and `{"name":"a"}`, or in a number column `7` and `"7"`. The later record counts, which is as a rule what was meant,
but once Kafka has removed a tombstone, a snapshot has the other spelling's row again. To see a collision takes the bytes of every key, across restarts, and a checkpoint has no room for them.
To allow one spelling for each topic would stop every topic that two serializers write to.

## The fix: one spelling for each topic

| option | why not, or why |
|---|---|
| Remember the spelling of each row's key | Exact, and stops only at a real collision. But it is state as large as the topic, so every start would read the whole topic again. |
| Fix one canonical spelling | No state. But Python writes `{"id": 1}` and Java `{"id":1}`, so it would stop feeds whose topics are in good order. |
| A required flag | The same, for every feed. |
| **Learn the topic's spelling, and let the operator overrule it** | Chosen. It is the first attempt with its two flaws removed. |

A spelling is a few choices, kept in the checkpoint in about 50 bytes: a checksum of all that surrounds the key's values, each value's JSON type, whether a null is written, and how each class of characters is escaped.
A choice is learnt when a key first shows it, so a writer's first `é` may come after a million keys. Two keys that agree in all of them and name one row have the same bytes, short of a collision of 16 bits,
or of a writer that escapes one letter and not another.

What became of the attempt's flaws:

- **Only a record that makes a row teaches.** A stray record that does not fit, or a tombstone, sets nothing.
- **Order of arrival never drops a row.** `--skip-bad-rows` alone passes over a delete in another spelling, which is exact, as no row has that key. A record that would make a row stops the feed until `--key` names the spelling to keep.

`--key RELATION=any` is the old behaviour, for a topic whose serializer has changed. There the later record is what was meant.

**The cost.** A mixed topic stops once, though its keys may never collide. So does a Debezium topic whose key's schema changes, which for Kafka's compaction is a new key too.
A checkpoint of 0.5.0 has no spelling, and takes that of the next row.

**The tests.** Those marked 220 in `tests/system/feeds/test_kafka_records.py`, and `kafka/spelling.rs`. **No Apache Kafka was used:** see [bug 209](bug-209-kafka-feed-passed-over-committed-records.md).
