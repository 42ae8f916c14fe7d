# Bug 162: an evaluator whose history was full never recovered

**How it showed.** A program failed, or was stopped for 45 s, while another query made large diffs. Long after the program was well again, `cutwater_history_is_full` was 1,
every tenant of the shard got `503`, and the copy held the whole cluster's floor.

**Found by.** A tester of the core.

**The cause.** A full history paused every view, and trusted the floor to make room. But the floor rises no further than the slowest view, which was paused too.
And during a gap a tenant kept all diffs of its other queries, whatever the floor did, until the gap's end, which was never ingested.

**The fix.** When the history is full and the floor has come to the slowest view, that view goes on within a reserve. All diffs that it causes are of cuts which the floor may then pass,
so the reserve comes back. When the disk lacks room, the diffs that are kept for a gap go with those that are kept for slow readers.

It would have been simpler to let every view go on up to the furthest. But in a replay a quiet view is at the present at once, and nothing would have held back a busy one.

**The cost.** Up to a quarter more than `unspilled_bytes` in memory, and the diffs of one round. On a disk without room, a watch of both a waiting query and another has to resume from its gap answers.
If those were refused, or before format 8, its cursor expires once it is older than the retention.

**The test.** The last three of `crates/query/tests/query/disk.rs`. The middle one passed before too: it holds the reserve to its bound.
