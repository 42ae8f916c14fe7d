# Bug 211: a Kafka feed exited if the brokers were away when it noticed a restore

**How it showed.** It ended with `cannot reach Kafka`, though the brokers have to answer only when it starts. After the loss of a site, both are likely to be away together.

**Found by.** A tester of the connectors.

**The cause.** After a restore, or a doubt about its topics, the feed begins again, and there any request without an answer was fatal.

**The fix.** When it begins again, it repeats that for as long as the brokers do not answer. It keeps its sink meanwhile, so it does not take the producer back from a feed that has replaced it.

**The cost.** None.

**The test.** `tests/bugs/kafka/211_brokers_away_at_a_restore.py`, with stand-in brokers. No Apache Kafka was used.

## Again

A reviewer saw that a start which had decided on a snapshot made the sink forget its checkpoint, and only then asked for the offsets. If that went unanswered, the next attempt found no checkpoint,
and took a snapshot of whatever was there by then: another Kafka cluster, or topics whose records had expired. The sink now forgets it after the last request.
The test is `211_another_cluster_while_a_snapshot_waits.py`.
