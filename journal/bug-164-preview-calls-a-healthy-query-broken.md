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

**Still open.** A tester of the fixes of evaluators began a preview just after a tenant had registered a runaway. Its evaluator ended that within seconds, but the preview goes on loading it as if it had passed.
A preview that is begun again does not have it. That came with the fix, which stays, as a wrong preview in plain use was worse.

940e86f mended that, and the slowly grown query that waits in a gap, by evaluating all of a tenant's queries in one engine and asking the registry between attempts. Another tester then found three wrong previews
that it had brought, one of them in ordinary use, so it was undone with [the fix of bug 165](bug-165-gap-end-ends-the-wrong-query.md). Asking the registry has not been tried by itself.

For a query whose `work` the network lowers, a load from scratch cannot tell what the next cut will need. To list none would hide those that will be ended, so it errs towards a warning.

The three have scripts in `tests/bugs/open/164_*.py`.
