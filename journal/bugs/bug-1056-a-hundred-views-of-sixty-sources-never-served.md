# Bug 1056: a hundred views of sixty sources never served

**How it showed.** An empty cluster said that it was ready, and gave no answer in minutes. Each evaluator kept a core busy, and log servers ran out of files.

**Found by** an independent test of large networks.

**The cause.** Each view follows each of its sources at all three replicas, so an evaluator dialed 18,000 sockets at once. A log server drops the oldest handshake beyond 4,096, and the evaluator dialed again, so both did little else.
[Bug 1057](bug-1057-a-cut-cost-the-square-of-the-views.md) came on top of that.

**The fix.** Those links are [channels of three connections](../trunks.md). The cluster now answers within 2 s of its start, and an evaluator has about 35 open files. A dial that fails for want of files is warned of.

**The cost.** See there.

**The tests.** `tests/system/size/test_a_hundred_views_of_sixty_sources_are_served.py`, and `thousands_of_links_of_streams_need_one_connection` in `crates/runtime/tests/process.rs`.
