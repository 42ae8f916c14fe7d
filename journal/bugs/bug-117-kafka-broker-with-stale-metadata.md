# Bug 117: a broker that was behind could hide a new partition or topic from the Kafka feed

**Found by.** The developers who mended the feeds, or attacked those fixes. Which of them was not recorded.

**How it showed.** One broker knew of a fourth partition, and the feed wrote on the word of another that there were three. A cut could so have half of a transaction, or records of a topic that was made anew.

**Cause.** The feed asked one broker for a topic's id and partitions, and Kafka's brokers learn of changes one by one.

**Fix.** A broker that has taken or served a record knows of its partition and its topic's id. So the feed asks every broker that Kafka lists, at once, and waits until they agree.

**Cost.** One more round trip for each topic before each write. A broker that is down holds the feed up until Kafka no longer lists it, even if it leads no fed partition.

**Test.** `a_feed_waits_while_only_some_brokers_know_of_a_partition` in `cli/tests/kafka.rs`.
