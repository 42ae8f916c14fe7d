# Bug 545: a running feed merged transactions after its source had become `alone`

**Found by** an independent test of the clients and connectors.

**How it showed.** `apply` made a fed source `alone`. Of the next burst of ten updates of one row, a watch saw only the last. Both feeds did so.

**The cause.** A feed learned of `alone` only from the answer to a write, which it had netted by then.

**The fix.** A write that was made up for a source that is not `alone` has the header `Cutwater-Netted: true`. A gateway refuses that if the source is, and the log's fence (bug 296) stops a gateway that has missed the revision.
The feed then begins again at its durable checkpoint. To heed the answers to heartbeats would have left a gap of 10 s, and to ask before each write would cost a round trip. Gateways of 0.6.0 would refuse a field in the body, and ignore a header.

**What it costs.** One header, and a feed connects again once when its source becomes `alone`.

**The test.** `tests/system/feeds/test_a_running_feed_follows_a_change_to_alone.py`.
