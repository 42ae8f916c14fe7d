# Bug 1060: a new log stalled all diffs of its servers

**How it showed.** A cluster of 600 sources kept 300,000 cuts. A revision added an empty source, and no diff of any other came for 3 s. Moving a log did the same.

**Found by** an independent test of large networks.

**The cause.** A replica must know where each cut from the floor on ends in its log. For a new one, its server followed the cut log anew, and none of its logs published a cut meanwhile.
That copied the positions of all sources for each cut, and wrote them to the disk.

**The options.**

1. Give a log without any entry in a cut its boundaries at once. That does nothing for a log that has moved. Not built.
2. Let a second follower catch up for the new replicas. It needs a second subscription, and rules for when the two differ in epoch or branch. Not built.
3. **Tell the new replicas from the history that the follower has anyway,** 2,048 cuts in a turn. **Taken.** That history now has each head's entry too, and is [kept as steps](../coming-back-to-the-logs.md#cuts-as-steps).

**The cost.** An earlier cut's vector is made when it is asked for, from at most a quarter as many steps as there are sources. The last 64 are kept.

**The tests.** `tests/system/size/test_a_new_log_delays_no_other_source.py`, the tests of `crates/log-client/src/cut_history.rs`, and the simulation's moves of logs. The last two have planted bugs.
