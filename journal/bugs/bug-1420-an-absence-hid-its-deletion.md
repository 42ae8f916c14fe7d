# Bug 1420: `why --absent` said that a deleted fact had never been there

**Found by** reading the examiner for [bug 1230](bug-1230-questions-side-by-side-abort-an-examiner.md), and then shown on real processes.

**How it showed.** A fact was deleted, and other rows of its relation came and went. The explanation had it as `missing` with no transaction, just like a fact that was not there within the retention. No `ulimit` is needed: a tenant's changes need only exceed its `memory`.

**The cause.** The search for deletions gave up silently in four ways: it dropped the oldest changes beyond its bound, found the stream's snapshot too large, was refused the memory, or had filled its tree. Even other questions that were loading could cause the third.

**The fix.** If other questions have the memory, it waits for them or gets `503`, like any load. If the changes never fit, each pattern of a source has `partial`, which the command line prints.

To refuse the question would take away the rest of the explanation, with no way on for a relation that is simply busy.

**The test.** `tests/system/causes/test_why_not_says_when_it_has_not_searched_all_deletions.py`.
