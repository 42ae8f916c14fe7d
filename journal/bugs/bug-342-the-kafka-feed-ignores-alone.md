# Bug 342: the Kafka feed ignored `alone`

**Found by** an independent test of the clients and connectors.

**How it showed.** One record opened a port and the next closed it. The source was `alone`, and no diff had the open port.

**The cause.** The feed committed once for each batch that it had polled.

**The first fix.** To such a source it commits after each record that ends at a boundary.
A record is known to be plain only once all up to the topic's end has been seen without a gap, and the feed holds only 16 MiB. So a longer backlog was one write. A second consumer then looked for gaps up to that end, and kept nothing. That cost a second reading of the backlog. A test of that fix found that an outage of the brokers passed for a gap, so the feed now waits.

That left Kafka transactions that are read together, and the plain records among them, as one write.

## What is right

A *state* of the topics is a prefix of each partition that splits no transaction. The feed must write only states, and to a source that is `alone` it must pass over none.
Transactions whose records interleave have no state between them. To write them one by one, in the order of their markers, would give a key that both have set another value than the topic's.

## Offsets alone cannot tell

Write `b1` for a record of producer 1, and `.1` for its marker. A consumer sees each of these as two records, a gap and a record:

| the partition | its states end after |
|---|---|
| `b1 c1 .1 d2 .2` | c, d |
| `b1 c2 .1 d2 .2` | b, d |
| `b2 c1 .1 d2 .2` | d |

So whatever a feed does with that view is wrong for two of them. Even one record and a gap prove nothing: in `b1 .2 c1 .1` the first marker is of a transaction that aborted before it wrote.

## Getting the producers' ids

| option | |
|---|---|
| librdkafka | It parses them and drops them. No call, interceptor or statistic has them, and its debug log names only those of aborted batches. |
| `krafka` | Its connections and its protocol are private. |
| A relay that reads along with librdkafka | It would have to end TLS for all reading, also of feeds that need no headers. |
| No ids: stop at every transaction | The smallest. But in a compacted topic a marker looks like a removed record, so that would stop feeds that have no transactions. It also leaves [bug 341](bug-341-a-commit-after-a-compacted-gap.md). |
| **A connection of the feed's own, for headers only** | Chosen. `kafka-protocol` has the messages, `rsasl` the logins, and `openssl` is what librdkafka links. Records still come from librdkafka, and none is decompressed twice. |

Its price is that librdkafka's properties for TLS and SASL are read a second time. One that it does not know is refused, and not ignored.

**One partition is exact.** A producer has one transaction at a time, and its next marker ends it. So the headers give each record the offset after its transaction's last record, and a prefix is a state just if it reaches that for all its records.
The scan reads ahead to the marker, uncommitted records too, and keeps only the offsets. It has replaced the second consumer, and the special rule for plain records behind the last marker.
If compaction removes a batch between the reader's fetch and the scan, its offsets count as part of every transaction that is open there.

## Several partitions cannot be

Let each of two partitions have `x1 .1`. That is one transaction, or two of the same producer, and the batches are the same but for timestamps, which prove nothing: markers reach their partitions at different times.
With one, a write of the first partition's record splits it. With two, a write of both passes over a state. So no reader of the topics keeps both promises, and the operator must choose.
The feed stops at the first record of a transaction, and names the choices: `--split-transactions`, which shows every state and some that are none; one partition; or a source that is not `alone`. Plain records go on as before, and so does a snapshot.

It could have stopped only at a real doubt. Then a feed would pass its trial with one producer at a slow pace, and stop in service.
Kafka 4 can give each transaction an epoch of its own (KIP-890), which would tell the two cases apart. That needs records put in another order than they are read in, and no such broker was at hand, so it is not built.

## Where states are still one write

Each is logged as a warning. Neither is a choice of the feed's.

- Compaction has removed a record unread. The prefixes from there to its replacement lack it, so they are no states, and nothing tells where the replacement is.
- The feed starts on a held source. It does not know how far the earlier feed's parts reach.

**A race that this closed.** A feed that learned of `alone` between two boundaries sent what it had merged without the mark of a netted write. It now reads that again. This was found by reading, and has no test.

**The tests.** `inspection_finds_exactly_the_boundaries_…` in `kafka/boundary/tests.rs` compares the commits with the definition above, for 4,000 partitions with three producers, aborts, empty transactions and compaction.
On real processes: `test_a_kafka_feed_writes_each_transaction_alone.py`, `test_plain_kafka_records_behind_a_transaction_are_alone.py` and `test_a_kafka_feed_reads_headers_as_securely_as_records.py` in `tests/system/feeds`,
and `each_transaction_of_one_partition_…` in `cli/tests/kafka.rs`. **No Apache Kafka was used.**
