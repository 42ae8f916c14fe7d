# Bug 96: an acknowledgement that was in no cut yet got `410`

**How it showed.** It had come [from reading](acked-cursors-during-a-replay.md), and is now reproduced. A subscription is delayed on its way, while its cursor is acknowledged and the floor passes it.
Its evaluator follows a replica of the registry that lacks the acknowledgement, and tells of the new floor all the same.

**The cause.** An evaluator judges a cursor once it has read the registry up to the gateway's cut, which may be from before the acknowledgement.

**The fix.** A first refusal makes the gateway look the queries up again, and ask for a new tip. History passes an acknowledged cursor only after some evaluator has read the
acknowledgement from a cut, so that tip includes it. The second verdict stands.

**The cost.** A cursor that is gone is refused three round trips later.

**The test.** `an_acknowledgement_that_was_in_no_cut_when_its_watch_came_is_good` in `crates/gateway/tests/gateway/cursors.rs`.
