# Bug 466: a released cut held the floor for ever, or not at all

**Found by** following a lead, that the fresh id of a released merged diff could not be acknowledged.

**How it showed.** A reader that kept coming back for a released diff, and never acknowledged it, kept the whole cluster's floor at that cut. The lead itself is from reading, and was not reproduced.

**The cause.** Since [bug 323](bug-323-a-released-diff-was-held-again.md), a reader catches up from the released cut if the floor has not passed that. The cut log had granted its hold at a later cut, so the released one could be sealed already,
or before the gateway's next report. And each such stream held the floor there for another retention.

**The fix.** The gateway asks the cut log's leader to hold the floor at the released cut, which that grants only if it is not sealed. It no longer asks once the floor is overdue there by two retentions.

**The cost.** One more request as such a stream opens. A diff that is still unacknowledged that late is merged further, and held again.

**The test.** `test_a_reader_that_keeps_coming_back_for_a_released_diff_lets_the_floor_pass` failed with 0ccb7223. On an overloaded machine it passed with that too, once.
