# Bug 164: a preview called a healthy query broken

**How it showed.** A query was beyond a quota `rows` that an earlier revision had lowered, or had grown by a hundred cuts, each within `work`. A preview listed it under `broken` and left out its diff.
The real `apply` gave it that diff, and it went on.

**Found by.** A tester of the fixes of queries.

**The cause.** The examiner loaded the present answers as if nobody had judged their cut, under the present quotas alone, and took a failure of that load for the revision's doing.
Likewise, to see who is beyond a lowered quota, it held a load to all three, lowered or not.

**The fix.** It loads them as an evaluator does after a restart, with the highest quotas that the tenant has had. The second load is held only to the quotas that the network lowers.
As a load may now be long, it ends when nobody waits for the preview.

**The cost.** A preview takes as long as a restart would for such a query, or for a runaway that its evaluator has yet to end. Queries that wait for a failed program may never have been evaluated, so
their load keeps the smaller allowance of work, and one of those that has grown slowly can still be listed wrongly. So can one whose `work` the network lowers.

**The test.** `tests/bugs/164_preview_calls_a_healthy_query_broken.py`.

**A later attack.** A tester of the fixes of evaluators began a preview just after a tenant had registered a runaway. Its evaluator ended that within seconds, but the preview loaded it as if it had
passed, with 16 quotas for each row, for hours. Now the examiner asks the registry after each attempt that was not enough, and drops the queries that have failed or are gone. So a runaway
costs a preview its first attempt, of 12 quotas, and further ones only while its evaluator has not ended it. The test is `tests/bugs/164_a_runaway_hangs_a_preview.py`.

A query that waits for a failed program is now loaded as having passed, if the registry had it before the gap. It is then suspended and rebuilt, as its evaluator would do.
The test is `tests/bugs/164_preview_of_a_gaps_end_calls_a_slow_query_broken.py`.

**Still open.** A slowly grown query whose `work` the network lowers: `tests/bugs/open/164_*.py`. The quota is for one cut, and a load from scratch cannot tell what the next cut will need.
To list none would hide those that will be ended, so it errs towards a warning. Nor is the recorded work of a waiting query credited once the cut before its gap is gone.
