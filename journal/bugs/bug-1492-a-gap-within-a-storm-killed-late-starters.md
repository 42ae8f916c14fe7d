# Bug 1492: a gap within a storm killed late starters

**Found by** an independent test of the fix for [1204](bug-1204-a-late-start-loses-a-partial-cursor.md). No release had it.

**How it showed.** A tenant was set aside during a storm that was too much for the operator's evaluators. After the storm was undone they started late, and still aborted again and again.

**The cause.** A late start now knew the gaps in the cuts that it passed over. The cut before each is a wait, at which all the operator's queries were recomputed to be archived, though it lay within the storm.

**The fix.** A query's answer at such a wait is archived only if one of its acknowledged cursors shows that the wait has been served: one from there up to the late start, or a later one at which a tenant is behind as of the wait. To archive none would lose an acknowledged partial cursor once the floor has passed it.

**The cost.** Without an acknowledgement, such a wait has only the answers that an earlier process has saved, as before the fix of 1204. A manifest does not say that a start was late. So a process that resumes from one, before the floor has passed the storm, may abort until it starts late itself. That is from reading the code.

**The test.** `tests/system/memory/test_waits_outlast_a_late_start.py`.
