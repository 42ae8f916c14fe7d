# Bug 1040: a storm killed a shard for good

**How it showed.** Under `ulimit -d` of 512 MiB, one row made twelve views gain 18 million. Both copies of the evaluator aborted, and went on doing so after the row had been deleted. The floor stood still.

**Found by** an independent test of version 0.8.0.

**The cause.** An evaluator starts at its manifest or at the floor, and applies every cut since. So it met the storm before the delete. The floor waits for it, and so never passed the storm.

**The options.**

1. Let a tenant whose rows do not fit wait, with those on the disk, and skip once their net effect fits. Its neighbours would not notice. But it takes an estimate of memory that may never be too low, and does nothing for
   a public view, for a cut that does not fit on its way in, or for quotas that add up to too much. Not built.
2. Let the floor pass a shard that is silent. That ends cursors, and takes a retention. Not built.
3. Start at the manifest, and net all later cuts into one. The manifest or the floor may itself lie within the storm. Not built.
4. **Start at the latest cut, after two processes have ended short of memory before they had caught up.** **Taken.**

The cuts that are passed over are like those whose diffs have gone to the quota `history`: a cursor there is [recomputed](../pins.md), and gets one merged diff. So no new kind of event was needed.
Until such a start has caught up, it holds the floor where it was, for at most `tenant_lag`.

A mere count of ends would merge diffs after any few kills. The supervisor cannot tell the kernel's kill from another, and may be killed too. So a process leaves a note itself, when it uses over a quarter of what it can get.
The note has that amount, so a process with half as much again tries every cut. A note alone proved too little: see [1200](bug-1200-any-two-kills-merged-diffs.md).

A stream gives a cut as its snapshot and the deltas from or back to there. So the storm may come and go on the way to a cut that lacks it. A late start and a recomputation therefore net in a [tally that spills](../a-tally-that-spills.md).

The test first hung in a build for debugging. A job that panicked for lack of memory ended only its thread there, and the role waited for it. A node now ends on any panic, as in a release.

**What was run.** After the delete, both tenants had answers again within 17 s. A cluster that 0.8.0 had left in the loop had them 12 s after the upgrade. In both, cursors from before the storm went on. Those were builds for debugging, on a busy machine.

**The cost.** All tenants of the shard get one merged diff for the outage. An evaluator reads its memory's size every 20 ms until it has caught up. A large snapshot goes through the disk at a late start or a recomputation.

**What is left.** Until the storm is undone, the shard's other tenants wait too, and `status` says only that the copies are `loading` or `silent`. Option 1 would mend that for most storms.

**The tests.** `tests/system/memory/test_a_shard_returns_once_a_storm_is_undone.py`, and the last two of `crates/query/tests/query/restarts.rs`, of which one has a planted bug.
