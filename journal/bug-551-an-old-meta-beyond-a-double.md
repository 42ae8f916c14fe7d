# Bug 551: a `meta` of 0.6.0 is beyond a double's range

**Found by** an independent test of the fix of bug 499, in one run.

**How it showed.** 0.6.0 took `179769313486231581e291` in a `meta`. After the upgrade, `why` panicked the examiner.

**The cause,** from reading. Exact parsing rounds that number to infinity, and the examiner checked the logged `meta` again.

**It is open.** The examiner now leaves such a `meta` out instead. It should pass it on, and so should the Rust client. There is no test yet.
