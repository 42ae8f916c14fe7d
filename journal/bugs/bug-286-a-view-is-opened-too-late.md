# Bug 286: after a rollback of an added column, a replay saw an empty view

Fixed. It gave wrong answers, and was in no release.

**How it was found.** A model of every event ran beside revisions that added a column to a view and took it away, tenants' overflows, and kills. In one run of five, a tenant got a `progress` event within its own gap, at the last cut before a revision.
A smaller network showed it in five runs of nine whose revisions changed a view's columns, and in none of three others.

**The cause.** An evaluator follows an [earlier version](../added-columns.md) of a view only once a query asks for it. That request was an event, which was dispatched after a whole round of the registry's deltas.
In a replay the same round could have a revision that made this version the present one again, and so opened it from its own cut. Before that cut the query saw no rows and no gaps. Its diffs there were missing, and at the revision every row was inserted again.

**The fix.** The views that a registration asks for are opened before the registry's next delta. Dispatching all events there would have done too, but one of them closes a view, in the middle of a round over the views.

**Wrong guesses.** The first run also had workers whose copies entered a gap at different cuts, and exited for that. So I suspected the workers, then the watermark, and then a tenant's fork.

**The test** is `test_an_evaluator_that_starts_before_such_a_rollback_replays_the_same_diffs`.
