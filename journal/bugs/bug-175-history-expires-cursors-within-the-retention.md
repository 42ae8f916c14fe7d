# Bug 175: the quota `history` expires cursors within the retention

**How it showed.** Under the default quotas, a query's 100 rows of 60 kB were replaced 220 times. A cursor that had not been acknowledged then answered `410`, 8 s into a retention of 10 minutes.
It takes diffs of 3.6 MB a second, on average over the default retention.

**Found by.** A developer who read the known limits.

**The cause.** Beyond the quota an evaluator drops a tenant's oldest diffs, and nothing makes them again. Since [bug 86](bug-86-history-expires-an-acknowledged-cursor.md) it saves the acknowledged answers first, and no others.

**Whether it is a bug.** It is. The contract says "History is kept for `--retention`", with no exception. Promise 7 lets a tenant that exceeds a quota harm itself, but it lists how: a `429`, or an ended query.
The one quota for which the contract lets a cursor expire is `saved_answers`, beyond the retention. And the tenant above is within all that the defaults are said to allow.
No answer is wrong, and no other tenant is affected. The subscriber has a way on, by a snapshot, and a way to prevent it, by acknowledging.

**The fix.** The last of these options, which was at first thought too costly:

- *Keep the diffs beyond the quota.* A query can make any amount of them from a few written rows, so one tenant could fill the disk that all share. Promise 7 forbids that.
- *Let the tenant wait at its quota until the floor rises.* Every cursor would last, but its live subscribers would be up to a retention late, for the sake of one that may never return.
- *Merge old diffs.* That takes away the cursors between them, which is the same loss.
- *Evaluate the query again at the cursor,* from the streams, which do keep the retention. That is the sound way, as it costs only work, and only when asked. But an evaluator has its views at one cut alone.
  An examiner would have to evaluate the answer, as it does for `why`, and hand it to the evaluator in place of a saved one. That needs new messages, and a limit on the memory of answers that nobody has admitted.
  It would give one merged diff; the very diffs would take a replay of all the cuts since.

We were wrong that it takes an examiner and new messages. An inlet can be pinned to any cut from the floor on, so the evaluator opens one for each view beside its own, keeps the one tenant's rows, and evaluates the queries in
an engine of their own, as in any rebuild at a cut that has been passed (`query/src/recompute`). The answers then stand in for saved ones, and the watch goes on with a merged diff.
Replaying the very diffs would make again what the quota has just refused to keep, so that is not done.

**The cost.** A stream can be filtered by shard and not by tenant, so each such resume reads the shard's whole views. A tenant therefore has one at a time, and rests for as long as it took. The `410` that names the quota is left for
cursors below the floor, and for a rebuild that fails.

**The tests.** `test_the_quota_of_history_expires_no_cursor_within_the_retention`, and `beyond_its_quota_a_tenant_loses_its_oldest_diffs_and_no_query`. The simulation's `--trimming` no longer excuses a refused cursor.

**What was left.** Such a cursor could be resumed from, but its acknowledgement got `410`, as the query's seal had passed it.

**The second fix.** Only the floor's seal refuses an acknowledgement now. When the floor comes to such a cursor, the evaluator keeps the tenant's rows there and saves the answer from
them, as for a [postponed one](bug-132-a-slow-tenant-loses-its-cursor.md), and the floor waits no longer than for that. Recomputing at each acknowledgement would have read the views once a second for a slow reader.
Trimming does not wait for these answers, or a reader that kept acknowledging old cursors could keep its history beyond the quota.
A file of kept rows now names its queries, since another may be acknowledged at its cut later, and would have been evaluated without its views.

**Its cost.** A new form of entry, as the old ones keep their effect. The floor waits for one evaluation from scratch. A cursor with a tenant behind is still refused, as it could not be served.

**Its tests.** The last two in `tests/system/cursors/test_retention.py`, which failed before. A test of the gateway had asserted the refusal, and the simulation had excused it.
