# Bug 551: a `meta` of 0.6.0 is beyond a double's range

**Found by** an independent test of the fix of bug 499, in one run.

**How it showed.** 0.6.0 took `179769313486231581e291` in a `meta`. After the upgrade, `why` panicked the examiner.

**The cause,** from reading. Exact parsing rounds that number to infinity, and the examiner checked the logged `meta` again.

**The first fix** had the examiner leave such a `meta` out. `cutwater watch` still stopped at that diff, as the Rust client made the writer's checks too.

**The fix.** `Meta`'s `Deserialize` takes any JSON. `parse` has the checks, and only the bodies of writes go through it. The sinks skip a diff's `cause`, and were right.
The test opens a folder that 0.6.0 has made, and fails on 0.7.0.
