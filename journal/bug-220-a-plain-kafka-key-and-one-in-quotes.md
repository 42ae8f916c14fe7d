# Bug 220: a plain Kafka key and one in quotes became one row

**How it showed.** A topic's keys were plain text. A tombstone for the key `"a"`, with its quotes, deleted the row of the key `a`, which the topic still had.

**Found by.** A reviewer of the feed.

**The cause.** Each key was taken for JSON if it parsed as a string or an object, whatever the topic's other keys were.

**An attempt, which was undone.** Where a relation's key is one symbol, bb802ff8 noted in the checkpoint whether the topic's first key was plain text or JSON. A key of the other form stopped the feed, as those of [bug 147](bug-147-two-kafka-keys-become-one.md) do,
and with `--skip-bad-rows` and `--resnapshot` was left out. A tester found that one stray first record, which was itself left out, then stopped the feed. Run as its error advised, it left out every good record and emptied the relation.
That is worse than the bug, which needs two keys that collide. To let only a record that fits set the form would still drop one half of a mixed topic by order of arrival. To stop for good would leave no way on, unless a new option named the form to keep.

**The tests.** `tests/bugs/kafka/open/220_a_plain_key_and_one_in_quotes.py` is expected to fail. `tests/bugs/kafka/220_a_stray_first_record_drops_no_other.py` fails with the attempt.
**No Apache Kafka was used:** see [bug 209](bug-209-kafka-feed-passed-over-committed-records.md).

**Also open.** Keys that name the same value in two spellings are one row too: `{"id":1}` and `{"id": 1}`, `"a"` and `{"name":"a"}`, or in a number column `7` and `"7"`. The later record counts, which is as a rule what was meant,
but once Kafka has removed a tombstone, a snapshot has the other spelling's row again. To see a collision takes the bytes of every key, across restarts, and a checkpoint has no room for them.
To allow one spelling for each topic would stop every topic that two serializers write to. `tests/bugs/kafka/open/220_one_key_is_spelled_in_two_ways.py` is expected to fail.
