# Bug 1430: a replaced cluster's feed keeps the slot

**Found by** an independent test of the clients and connectors.

**How it shows.** The old cluster and its Postgres feed still run after a restore. The new cluster's feed logs that it stands by, and its source gets nothing until the old one is stopped.

**The cause.** A feed gives way only if it cannot reach its cluster, and the old one can.

**Why it is open.** The fix of [bug 1350](bug-1350-a-replaced-clusters-sink-took-its-target-back.md) does not carry over. A source's token sees no cursor, so the feeds would need a new request to learn their order.
And descent is not enough here: a rehearsal is a successor too, and its feed would take the slot from the cluster in service, whose source would then be the stale one. A sink of a rehearsal has always taken its target, but a feed has stood by.
A fix needs a mark that only a restore in earnest leaves, which a backup in a file does not have. None was built.

**The test.** `tests/system/feeds/test_a_replaced_clusters_feed_gives_way.py`.
