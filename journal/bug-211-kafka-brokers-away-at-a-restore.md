# Bug 211: a Kafka feed exited if the brokers were away when it noticed a restore

**How it showed.** It ended with `cannot reach Kafka`, though the brokers have to answer only when it starts. After the loss of a site, both are likely to be away together.

**Found by.** A tester of the connectors.

**The cause.** After a restore, or a doubt about its topics, the feed begins again, and there any request without an answer was fatal.

**The fix.** When it begins again, it repeats that for as long as the brokers do not answer. It keeps its sink meanwhile, so it does not take the producer back from a feed that has replaced it.

**The cost.** None.

**The test.** `tests/bugs/kafka/211_brokers_away_at_a_restore.py`, with stand-in brokers. No Apache Kafka was used.
