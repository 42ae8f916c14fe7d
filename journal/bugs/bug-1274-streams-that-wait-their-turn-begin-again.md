# Bug 1274: streams that waited their turn began again

**Found by** an independent test of [shared connections](../trunks.md), which caused it.

**How it showed.** A program reloaded 200 sources of 120 MB in all over a link of 40 Mbit/s. That took 377 MB and 26 s, where separate connections took 206 MB and 15 s, in one run each. Its answers were right.

**The causes.** A stream within a large cut was taken for silent while it waited for its next turn on the connection. And one that left before its first turn kept its link, so all that was queued for it was still sent.

**The fix.** A follower knows when a large message last came on its connection. For its usual silence after that it stays if it is within a cut, and otherwise closes the link as it leaves, which drops the backlog.

Both copies of a program lost their folders, and loaded 100 sources of 40 MB in all. Each log server sent at 20 Mbit/s, behind a queue of 40 packets. The machine was busy, and the fix ran as a build for debugging.

| | bytes sent, over those of the rows |
|---|---|
| 0.8.0, with a connection for each stream | 1.20, 1.81, 1.87, 2.13 |
| shared connections | 3.07, 3.13, 3.14 |
| with the fix | 1.38, 1.44, 1.44, 1.47, 1.73 |

The rest is what a socket had already taken when its stream left.

**What failed.** Staying within a cut alone gave 2.8, in one run behind a longer queue. So a stream that had had no turn yet was made to stay too while its probe was unanswered, as an answer overtakes the rows of all other streams. That gave 1.1 and 1.6, but it would keep small streams at a replica behind a saturated link.
Letting those go that had just had a frame gave 2.1 to 2.9.

**The cost.** A stream that its copy leaves unfinished waits for as long as that copy sends other streams large cuts. A copy that is paused or cut off is left as soon as before.

**The tests.** `a_stream_that_waits_for_its_next_turn…` and `a_stream_that_leaves_before_its_first_turn…` in `stream/src/follower/tests.rs`.
