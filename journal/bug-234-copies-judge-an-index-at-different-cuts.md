# Bug 234: a restart ends a query for the size that a public view had once had

**How it showed.** A public view grew a little beyond what `memory` could index, under keys that nobody read, and shrank again. The query was served all through. Then one evaluator restarted, and ended it.
And after `memory` was lowered, a deletion ended a query for what the view had gained under the old quota.

**Found by.** A tester of the core.

**The cause.** A tenant made no commit for a change of keys that it did not read, though its index was charged for each row. So it was judged at whichever cut it next committed, and a replay commits at more.

**An attempt, which was undone.** In b2c81f42 a tenant with a charged index was interested in the view's size as in a key, so that every copy judged it at each cut that changed that. Both scripts passed.
But a tester found that all such tenants then made a commit at each of those cuts. With 5,000 of them and 200 writes a second, 1,282 of 3,000 writes were refused, and the evaluators took 58 s of CPU in place of 0.5.
That is worse than the bug, which takes a tenant at the edge of its quota and harms no other. So **the bug is open**.

**What was not tried.** A tenant could be woken only beyond a size at which its index may no longer fit. For two copies to blame the same query, what it has gained meanwhile would then have to count as nobody's growth.

**The tests.** `tests/bugs/open/234_*.py` are expected to fail. `a_change_of_a_views_size_wakes_nobody_for_an_index` in `crates/engine/tests/delta/verdicts.rs`, and `tests/bugs/by-hand/234_*.py`, fail with the attempt.
