# Bug 192: a tenant that had once skipped to the floor never caught up

**How it showed.** A burst of costly writes left a tenant over `tenant_lag` behind, so it skipped. Then only a cheap write a second came. It rebuilt itself at the floor every 3 s for good, and its answers were `503`.

**Found by.** A tester of the core.

**The cause.** A skip builds all queries from scratch, and the floor rises meanwhile. Any cut below the floor meant another skip, so the cheap cuts were never applied one by one.

**The fix.** A tenant notes how far the floor has risen during its skip. It goes on cut by cut, and skips again only if it falls twice as far below the floor, or to reach an answer that is to be saved.

**The cost.** A tenant that cannot keep up is behind by up to two more of its rebuilds, and its backlog is kept for as long.

**The test.** `a_tenant_that_has_skipped_catches_up_though_the_floor_rises_during_each_task` in `query/tests/query/isolation.rs`.

**A later attack.** A tester of the fix found that a tenant with a costly query and then a cheap one took its whole backlog in one task, and so had no diff for minutes, and never came to skip.
A task ends once it has done some work, but counted that anew in each turn, and the turn that finished a cut had only the cheap query. One that has paused now ends with that cut.
That costs a task for each such cut. The test is `tests/bugs/192_a_backlog_is_not_taken_in_one_task.py`.
