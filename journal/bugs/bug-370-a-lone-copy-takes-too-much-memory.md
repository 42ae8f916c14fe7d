# Bug 370: a program took 2.7 times its `memory` as it failed

**Who found it.** `test_its_process_takes_at_most_twice_its_memory`, twice on a starved machine.

**How it showed.** With `memory = "200MiB"` a process takes 365 MiB as it fails. With the other copy paused it took 501.

**The cause.** A copy that has not reported for 4 s may have served the cut. So the other replayed it with half as much memory again.

**The fix.** A step that adds half the `memory` needs a [permit](../permits.md). One that has added all of it needs no replay, unless there is a permit.

**The cost** is that of permits. A copy that restarts, or loses its link to the leader, while such a cut is undecided still replays it with the margin.

**The test.** That test's case `alone`, which was seen to fail before the fix.
