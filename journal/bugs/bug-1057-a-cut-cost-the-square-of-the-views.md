# Bug 1057: a cut cost an evaluator the square of the views

**How it showed.** With 4,000 empty views of one source, each cut took the evaluators 960 ms of CPU. With 6,000 there was no answer in two minutes.

**Found by** an independent test of large networks.

**The cause.** Each view gets a frame for each cut. For each frame, the evaluator asked every view of that peer whether the link was its own, and each view asked each of its followers. An inlet remembered only the links that it had been asked for and did own, so every "no" was a search.

**The fix.** An inlet and an evaluator record a link's owner in a map when it is dialed (`stream/src/link_owners.rs`). With 6,000 views, a cut takes the four evaluators 25 ms together, in a build for debugging.

**The cost.** An entry for each link.

**What is left.** A cut still costs something for each subscription, [changed or not](../trunks.md#what-is-left).

**The test.** `tests/system/size/test_unread_views_delay_no_diff.py`.
