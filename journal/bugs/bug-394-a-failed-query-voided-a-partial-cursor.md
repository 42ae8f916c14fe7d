# Bug 394: a failed query voided a subscription's partial cursor

**Who found it.** The simulation, at seed 771001733 of `--tenants` on 0885b619. It was then repeated on real processes.

**How it showed.** A tenant had waited for longer than the retention, and one query of a subscription failed. After the evaluators had lost their disks, the acknowledged cursor got `410`, even once that query was taken out.

**The cause.** A cursor has only a digest of who is behind, so the evaluator works that out from the gap answers of all the queries that the client had. The registry drops those of a failed query.

**The fix.** Before a failed query's history, the other queries speak for it, and the digest shows whether they are right. If a tenant is behind from before that history, the subscription waits
with `query_failed`, as it does at any cursor that the failed query's diffs do not lead on from.

**The cost.** None.

**The test.** `tests/system/cursors/test_a_partial_cursor_outlasts_a_failed_query.py` failed on ccd38e1d.

**A test of the fix** found two more cases. If only the failed query had the tenant's gap, the others could not tell of it, and the cursor was refused after a retention. A deleted query did the same.
And after lost disks, a fresh cursor got the diffs before the failure merged.

**The second fix.**

- An acknowledged answer also says who is behind for the other queries of its cursor, where that differs. The evaluator tries the unions of those against the cursor's digest, up to 256 of them.
  To name the queries would take room in the square of their number. To log the gaps with the failure would not cover a deletion.
- A failed query keeps its gap answers while subscriptions replay it. That is a new entry, as the old one keeps its effect.
- A reader no longer waits at once for a failed query. A tenant that stays behind needs none of its answers, and for one that catches up the answer is recomputed.

**The cost.** A few bytes in such an answer. While the operator has gap answers, its evaluator fetches its later acknowledged answers, to see whether they need them.

**The tests.** The two `test_a_partial_cursor_…` that were added to `tests/system/cursors`, and the quick `test_an_acknowledged_cursor_outlasts_the_only_query_for_which_a_tenant_is_behind`. All failed with 0ccb7223.
