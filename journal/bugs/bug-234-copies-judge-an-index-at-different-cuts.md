# Bug 234: a restart ends a query for the size that a public view had once had

**How it showed.** A public view grew a little beyond what `memory` could index, under keys that nobody read, and shrank again. The query was served all through. Then one evaluator restarted, and ended it.
And after `memory` was lowered, a deletion ended a query for what the view had gained under the old quota.

**Found by.** A tester of the core.

**The cause.** A tenant made no commit for a change of keys that it did not read, though its index was charged for each row. So it was judged at whichever cut it next committed, and a replay commits at more.

**An attempt, which was undone.** In b2c81f42 a tenant with a charged index was interested in the view's size as in a key, so that every copy judged it at each cut that changed that. Both scripts passed.
But a tester found that all such tenants then made a commit at each of those cuts. With 5,000 of them and 200 writes a second, 1,282 of 3,000 writes were refused, and the evaluators took 58 s of CPU in place of 0.5.
That is worse than the bug, which takes a tenant at the edge of its quota and harms no other.

**The fix.** After each task a tenant says up to how many rows of each such view it is sure to fit: its room, divided by what a row of all of them costs it (`affordable_sizes`). The view keeps its payers in that order,
and a cut wakes only those whose size it exceeds. So a tenant commits at every cut at which it could fail, and an idle one costs nothing.
What the view gained at the cuts between is added to what the tenant had before, and is nobody's growth. A copy that did commit at those cuts comes to the same.

**What is left.** An idle tenant keeps the sizes of its old quota when that is lowered. Its index may then grow up to the old quota before a query ends.

**The tests.** Those marked 234 in `tests/system/quotas`, and three in `crates/engine/tests/delta/verdicts.rs`.
