# Bug 226: a watch gave a gateway only 7 s for its snapshot

**How it showed.** While both copies of a program were paused for 19 s, `cutwater answer` waited and succeeded. `cutwater watch` ended after 14 s, and asked whether the cluster was up.

**Found by.** A tester of the clients.

**The cause.** A gateway holds a snapshot for up to 30 s until it is fresh. The Rust client allowed that only with `at_least`, and Python never. Each new attempt waits for a later cut, so a view that stayed 7 s behind gave them none.

**The fix.** Both wait as long as for an answer until a snapshot begins, unless a stale one will do. From then on 7 s of silence end a stream, as before.

**The cost.** A client that knows only one gateway waits 35 s at a watch's start if that hangs. One that knows another leaves it by its checks of health.

**The test.** `tests/bugs/226_a_watch_waits_for_its_snapshot.py`.
