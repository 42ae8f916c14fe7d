# Bug 210: a cut had half of a Kafka transaction while a deposed leader still answered

**How it showed.** A broker was cut off from its peers but not from clients, and another took its partition over. A transaction then wrote to that partition and to a second. A cut had only the second's record.

**Found by.** A tester of the connectors. Version 0.4.0 has the same code.

**The cause.** The horizon was asked of the leaders that one client had cached. A deposed leader tells its old end, and no error, so nothing made that client look again.

**The fix.** Before each horizon, that same client has every listed broker describe the topics. A broker that has taken records knows that it leads, and librdkafka puts each answer
into the cache from which it takes the leaders, keeping those of the highest epoch (`rd_kafka_metadata_cache_topic_update_merge_partitions`). So the horizon comes from a leader no older than the records that were read.
To make the brokers agree on the leaders was not chosen: it would hold the feed up at each move, and would still not tell whom the client asks.

**What it rests on.** Leader epochs, which librdkafka trusts from Kafka 2.4 on; before that the last answer counts. And the broker that lists the others must list one that knows of the new leader.

**The cost.** Two more round trips for each topic before each write, and a connection more to each broker.

**The test.** `tests/bugs/kafka/210_a_deposed_leader_tells_its_old_end.py`. **No Apache Kafka was used:** see [bug 209](bug-209-kafka-feed-passed-over-committed-records.md).

## The reader

It stayed with the deposed leader until that heard of its successor, or until librdkafka's next refresh, after 5 minutes. Every 3 s the reader's own client now has all brokers describe the topics. Nobody waits for the answers, as they come only after its long polls.
That costs a round trip for each topic, a request to each broker, and the reader's connection to each.
The test is `tests/bugs/kafka/210_a_reader_stays_with_a_deposed_leader.py`.
