# Bug 395: a failure below the floor began a gap at a served cut

**Who found it.** The simulation, at seed 771001130 of `--tenants` on 0885b619.

**How it showed.** One copy of a worker had failed at cut 142, and the other went on beyond 250, until it lost its disk. A gap then began at 142. Its readers exited, and an acknowledged cursor got `410`.

**The cause.** An empty copy loads as early as its inputs allow, here at cut 43, with the floor at 141. Cut 44 was in a gap that had been forgotten, so it failed there. It loaded again at once, but had reported the failure.
The cut log's leader saw that all copies had failed, and began the gap at the later of their cuts.

**The fix.** A copy reports no failure below the floor. The notice that no longer has the gap also has that floor. It costs nothing.

**The test.** `a_failure_below_the_floor_begins_no_gap_at_a_served_cut_where_the_other_copy_has_failed`, in `sim/src/edges.rs`, failed before the fix. It has not been tried on real processes, whose copies seldom fail at different cuts.
