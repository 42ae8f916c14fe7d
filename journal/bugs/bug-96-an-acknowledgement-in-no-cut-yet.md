# Bug 96: an acknowledgement that was in no cut yet got `410`

**Found by.** The review of 0.2.0.

**How it showed.** It had come [from reading](../acked-cursors-during-a-replay.md), and is now reproduced. A subscription waits at an evaluator that is behind, while its cursor is acknowledged and the floor passes it.
The evaluator then works through a backlog of the registry, whose stream tells of the present floor long before it comes to the acknowledgement.

**The cause.** An evaluator judges a cursor once it has read the registry up to the gateway's cut, which may be from before the acknowledgement.

**The fix.** A first refusal makes the gateway look the queries up again, and ask for a new tip. History passes an acknowledged cursor only after some evaluator has read the
acknowledgement from a cut, so that tip includes it. The second verdict stands.

**The cost.** A cursor that is gone is refused three round trips later.

**The test.** `an_acknowledgement_that_was_in_no_cut_when_its_watch_came_is_good` in `crates/gateway/tests/gateway/cursors.rs`.
