# Bug 192: a tenant that had once skipped to the floor never caught up

**How it showed.** A burst of costly writes left a tenant over `tenant_lag` behind, so it skipped. Then only a cheap write a second came. It rebuilt itself at the floor every 3 s for good, and its answers were `503`.

**Found by.** A tester of the core.

**The cause.** A skip builds all queries from scratch, and the floor rises meanwhile. Any cut below the floor meant another skip, so the cheap cuts were never applied one by one.

**The fix.** A tenant notes how far the floor has risen during its skip. It goes on cut by cut, and skips again only if it falls twice as far below the floor, or to reach an answer that is to be saved.

**The cost.** A tenant that cannot keep up is behind by up to two more of its rebuilds, and its backlog is kept for as long.

**The test.** `a_tenant_that_has_skipped_catches_up_though_the_floor_rises_during_each_task` in `compute/tests/query/isolation.rs`.
