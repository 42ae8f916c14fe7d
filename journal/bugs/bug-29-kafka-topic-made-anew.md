# Bug 29: a Kafka topic that was made anew was not noticed

**Found by.** The review of 0.2.0.

**How it showed.** A topic was deleted and made again, and grew as long as the old one. The feed went on at its old offsets, so the source kept the old rows and lacked the first new ones.

**Cause.** The checkpoint knew a topic only by its name.

**Fix.** The checkpoint has each topic's id. The feed asks for it after it has read some records and before it gives them to the sink, and every 3 s besides.
Another id stops it. A snapshot by itself would be allowed, but a new topic is empty at first, and subscribers would be told that every row has gone.

Where the brokers give no id, the checkpoint has a *witness*: the place and checksum of the latest record, which the feed reads again at each check. With neither, as in a checkpoint
of 0.2.0, it goes on only if the topic has no record below its offsets. When that shows nothing, the feed takes a snapshot if no record has expired, and otherwise stops, as the snapshot would drop rows.
A witness is weaker than an id: a new topic passes if it has a record with the same timestamp, key and value at the same offset.

A topic keeps its id when Kafka is put back from a copy. So a checkpoint has witnesses beside ids too, room permitting, and a feed that starts and finds another record in one's place stops.

The crate `rdkafka` does not wrap `rd_kafka_DescribeTopics`, and no other call gives the id. So `kafka/describe.rs` has `unsafe` code. The alternative was a second client library, with its own TLS and SASL.

A later attack on the fix found that only one partition's witness was compared, and only at a start ([that bug](bug-116-kafka-partition-lost-and-regrown.md)), and that the id came from
one broker, which may be behind ([that one](bug-117-kafka-broker-with-stale-metadata.md)). It found no fault in the `unsafe` code, which it compared with librdkafka's source.

**Cost.** A round trip for each topic before each write; without ids, also a new connection and two round trips for each partition. At least 30 bytes of the checkpoint for each topic, which 0.2.0 ignores.
One snapshot after the upgrade, which needs `--resnapshot` if records have expired.

**Tests.** In `cli/tests/kafka.rs`: `a_topic_that_was_made_anew_…`, `a_topic_that_is_made_anew_under_a_running_feed_…`, `a_topic_that_was_put_back_…`, `a_topic_without_an_id_…` and `a_checkpoint_of_0_2_0_…`.
