# Bug 209: a Kafka feed passed over committed records

**How it showed.** The checkpoint had the offset 7, and the source only the records 0 to 3. If the feed was then restarted, 4 to 6 never came, and nothing was said.
It took a follower that was some seconds behind, with `client.rack`; or, with default settings, a start while a deposed leader still answered clients.

**Found by.** A tester of the connectors. Version 0.4.0 has the same code.

**The cause.** A reader's position stays before records that were compacted away, so the feed asks where the partition ends, and probes for a record from its position on.
It took any end that the probe met for that one. But librdkafka reports an end when its fetch position equals the last stable offset *of the replica that served the fetch* (`rd_kafka_fetch_reply_handle_partition`).

**The fix.** `Brokers::first_record` is given a range, and says that there is no record only if its own fetch position has got to the end of that. Else it waits, and after 10 s the feed asks anew.
That also mends its two other callers, which took such an end for "the witness is gone" and for "no record would be skipped".
The crate `rdkafka` passes on the position only in the text of the event, so it is read from there. The cached watermark would not do: it includes open transactions, and a later fetch changes it.
If the text ever changes, the feed waits and loses nothing, and `a_snapshot_ends_though_the_last_records_were_compacted_away` fails.

**The cost.** The feed waits for a replica that is behind, in all partitions. Records that an earlier version has passed over come only with `--resnapshot`.

**The test.** `tests/bugs/kafka/209_…`, two scripts, which `scripts/test-kafka` runs. **No Apache Kafka was used.** The brokers are stand-ins (`kafkakit.py`), and the client is the real librdkafka 2.16.
What the library makes of their answers was checked in its source. That Kafka gives those answers rests on its documents as we know them (KIP-392, KIP-320), and not on a run.
The stand-ins are laxer in two ways: they ignore the leader epoch of a fetch, and give no error for an offset beyond their end.

## Again

A tester found that a feed which was *started* while the replica was behind exited after 10 s: the look at its witness was now unanswered, and at the first start that was fatal.
It now waits there too, as it does after `DestroyBroker`, with which the library ends its requests to a deposed leader that is no longer listed. What a wrong option can cause is still fatal at the start.
The test is `209_a_restart_while_a_follower_is_behind.py`. `DestroyBroker` needs a race, and has no test.

A feed that waited at its start still exited if the follower was restarted, as each retry counted as a first start. Once it has waited for such a reason the brokers have answered, so it now waits out whatever they leave unanswered.
The test is `209_a_follower_restarts_while_a_feed_waits_at_its_start.py`.

A feed still exited if it *started* while any one broker was away, as during a rolling restart. Once one broker has answered, timeouts and missing leaders are now waited out at the start too.
An unknown topic or a missing right is still fatal. The scripts of this bug and the next are now `tests/system/feeds/test_kafka_brokers.py`.
