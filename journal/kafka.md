# Feeding a source from Kafka

No Apache Kafka was at hand, so the feed could only be tried on two other brokers. That decided the client library.

| library | to build | |
|---|---|---|
| `rskafka` | | It hands over the records of aborted transactions. |
| `krafka` 0.28 | 79 s of CPU, unoptimised, with its TLS library | Pure Rust, but it needs Kafka 3.9, and the only broker here that has transactions is its own `FakeBroker`. A mistake that both share would pass. |
| **`rdkafka` 0.40** | 115 s of CPU, `make`, and the system's OpenSSL | Chosen. librdkafka has met every version of Kafka, and is independent of both brokers. It is behind the feature `kafka`, so the default binary stays quick to build and links no OpenSSL. |

**Where the offsets are kept.** In the producer's checkpoint, and in no consumer group, so they are written atomically with the rows. The price is that
4 KiB hold about 300 partitions, and that Kafka's tools do not show the feed's lag.

**What a commit is.** The Postgres feed may send a large transaction in `continued` parts, as after a crash it reads the same transaction again. Here that would be wrong.
Partitions interleave differently each time, so a second feed could commit before it had passed all that the first had sent. Rows from beyond the checkpoint would
show, and then be overwritten by older ones. So a commit is closed at 1 MiB, and is always one write. Only the snapshot has parts, and it begins by clearing its relations.
It is one commit because a topic's history, replayed cut by cut, would raise alarms about states long past.

**Kafka's transactions are not kept whole.** A consumer is told which records are committed, but not which belong together, nor when it has all the partitions of
a transaction. Committing only when every partition is at its end was considered. It is not exact either, as the markers reach the partitions at different times, and under load it never commits.

Both of these were later overturned: see [bug 28](bugs/bug-28-half-a-kafka-transaction.md).

**What the tests found.**

- The feed first relied on the broker to refuse an offset that had expired. The `FakeBroker` serves it all the same, and the test hung. When told to refuse, it sends a
  null for the records, which librdkafka takes for a malformed response and retries for ever. The feed now compares its offsets with the watermarks when it starts,
  which also names the partition. Expiry *while* it reads still rests on `auto.offset.reset=error`, which neither broker has tested.
- With the library's own logging, each end of a partition was an `ERROR` line, and a dead broker 40 lines a second.
- `tansu` does not offer `EndTxn` in a version that the tests' producer takes, so aborted records are tested on the `FakeBroker` only.

**Checks of the checks.** With `read_uncommitted` planted, the test on the `FakeBroker` found 1,080 events for 540. With each start one offset early, the test on `tansu`
found 5,147 for 5,120; on the `FakeBroker` that offset is a marker, and no harm came of it. Once, outside the tests, a snapshot of 5 million records on the `FakeBroker`
had its feed killed after 28 writes. A count of the rows was 0 then, and the next value seen was 5,000,000. The feed's speed has not been measured on an idle machine.
