# Bug 92: a runaway rule comes into force untried behind a failed program, and a mending rule cannot be previewed

**Found by.** The review of 0.2.0.

**How it showed.** A revision moved a healthy view to a new program, which read a failed one and ran away on any row. It came into force, and failed as soon as the first was mended.
And while any program had failed, previews were refused.

**Cause.** A staged copy within its input's gap keeps up without evaluating anything, and counted as caught up. A preview loaded the failed program's rows, for the difference or for the
other queries of a tenant.

**Fix.** `topology/src/failures.rs` has one rule for the rollout and the preview. A revision with a new program behind a failed one is refused at once: to wait would keep out the revision that mends it.
Excepted are a version with the same rules as one that waits already, and any version of a program that has failed itself. So each of two failed programs can be mended alone. A copy that has yet
to come out of a gap that has just ended is waited for.

A preview leaves out the queries that would go on waiting. It compares the others' new answers with those at the cut before the gap, as their merged diffs will. If the streams have dropped that cut, it fetches the
registry's [gap answers](bug-85-a-waiting-watch-loses-its-cursor.md). It waits for a program that is stuck until that has failed, and then begins again.

**Cost.** New rules downstream of a failed program must wait until it is mended. A preview waits 10 minutes for a stream, and not 25 s. No format changes.

**Tests.** `tests/bugs/092_*.py`, and those of `failures.rs`.

**Later.** At first a preview counted the whole new answer once that cut was gone. It now does so only for an answer that the registry had no room for, and whose cursors are not promised either.
