# Bug 1058: a cold start took no cut while producers wrote

**How it showed.** A cluster of 1,000 sources was started on four hosts, two of them 3 s late, while 20 producers kept trying. The sources acknowledged writes, and no cut came for minutes.

**Found by** an independent test of large networks.

**The cause.** One server of the cut log passed its roll call first, so the sources' sets went on. Their links to the other two were still pending, and a pending link's standing has the ends of the logs.
So each write changed it. The receiver answered each with a review of all standings, and with a standing of its own, which was answered in turn. It seldom came to tick, and its time of listening is counted in ticks.

**The fix.** A server of the cut log judges another set's standing by itself, and answers it only if the link is new or has just been admitted. The roll call and all other answers wait for the next tick.
See [a linear roll call](../a-linear-roll-call.md).

**The cost.** Each step of a start that goes from another set through the cut log's servers takes up to a tick longer.

**The test.** `tests/system/size/test_a_cold_start_ends_while_producers_write.py`.
