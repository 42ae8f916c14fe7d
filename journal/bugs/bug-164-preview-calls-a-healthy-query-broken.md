# Bug 164: a preview called a healthy query broken

**How it showed.** A query was beyond a quota `rows` that an earlier revision had lowered, or had grown by a hundred cuts, each within `work`. A preview listed it under `broken` and left out its diff.
The real `apply` gave it that diff, and it went on.

**Found by.** A tester of the fixes of queries.

**The cause.** The examiner loaded the present answers as if nobody had judged their cut, under the present quotas alone, and took a failure of that load for the revision's doing.
Likewise, to see who is beyond a lowered quota, it held a load to all three, lowered or not.

**The fix.** It loads them as an evaluator does after a restart, with the highest quotas that the tenant has had. The second load is held only to the quotas that the network lowers.
As a load may now be long, it ends when nobody waits for the preview.

That left three faults. Queries that wait for a failed program may never have been evaluated, so their load kept a smaller allowance of work, and one that had grown slowly was still listed wrongly. So was one whose `work`
the network lowers. And a tester of the fixes of evaluators began a preview just after a tenant had registered a runaway: its evaluator ended that within seconds, but the preview went on loading it as if it had passed.

940e86f evaluated all of a tenant's queries in one engine. Another tester found three wrong previews that it had brought, one of them in ordinary use, so it was undone with
[the fix of bug 165](bug-165-gap-end-ends-the-wrong-query.md). The present fix is in `examiner/src/preview/tenant.rs`:

- A load asks the registry after one quota of work, and after each stretch of four times as much, and drops the queries that have ended.
- A waiting query is credited with the work that the registry has recorded of it. One without a record has 12 quotas to cross its gap, which stands for many cuts, where it had one.
- A load cannot tell what the next cut will need. So a query is listed for a lowered `work` only if it needs more than that for each row of its views, and so could not have grown within it even by a row a cut.

A tester's script that compares previews with applies, under random gaps and quotas, then found that over a quarter of its previews were still wrong, as in 0.4.0. Waiting queries were evaluated apart from their tenant's others, so none was listed
for lack of the room that those take. And one that was registered during the gap was counted from an answer that it had never had. So:

- The rows before a gap now serve only to find the last answers, and runaways. The outcomes come from one engine, over the rows after the revision alone: the queries that do not wait, and then those that do, by their ids, as in an evaluator.
- A query counts from an empty answer if the registry lacked it before the gap, and it has been behind the failure in every revision since.

A second tester found two more, with a lowered quota and with a query that came late. `tests/hunt/previews.py`, which compares previews with applies, and a reading of the evaluator gave these:

- A query that was listed only for being beyond a lowered quota took no room from those that wait. It lives on, so it does. `findings.rs` keeps the two kinds apart, and such queries are now looked for last, among all of the tenant's.
- A query that was registered during the gap was run over the rows before it, and then held to 12 quotas. It has never met those rows, so it is now only rebuilt over the rows after the revision, as by its evaluator.
- A query that a revision had put behind an older failure was counted from the cut before that failure. Its last cut is now found by going back through the revisions.
- A tenant that is beyond a lowered quota may keep what it had. At a revision's cut that includes the queries which begin to wait there, and the preview had left them out.
- If such a tenant loses a query, the standby evaluator often hears of that before it comes to the cut. It then counts only what the others had, and ends one that has grown and is beyond the quota by itself. That is within
  the contract, so the evaluator is as it was, and the preview judges the cut a second time in that way. A query that fails only then is listed, and has its diff too.
- One difference was the evaluator's fault: [bug 205](bug-205-idle-tenant-misses-its-highest-quota.md).

**The cost.** A preview takes as long as a restart would, and up to 2.3 times that for a query that needs over a quota of work. It then needs the registry to answer meanwhile. That of a mend loads its tenants' queries once more,
and holds their views once more. A runaway that was registered before a gap costs it 17 quotas, where it cost one. A tenant that loses a query and stays beyond its quota is loaded twice. A lowered `work` may end a query that was not listed, if a few of its rows are far dearer than the rest.

**The test.** `tests/bugs/164_*.py`. The scripts that the tester wrote against 940e86f hold too.

**What that left.** At the end of a gap an evaluator allows any query up to 1,036 quotas for its joins. A preview must either do the same, and wait that long for each runaway, or allow less, and list a query that would pass.
Nothing that is recorded tells the two apart, so each is left in one case:

- It allows less to a query that had an answer before the gap, unless work has been recorded. So a query that was cheap before the failure and has gained over 12 quotas since is listed wrongly.
- It allows as much to a query that was registered during the gap. So such a runaway delays the preview for as long as it will delay its own tenant after the mend, or until it is deleted.

**The last fix: say so.** Both cases came from giving one of two answers where neither was known. A preview now has a third, `undecided`.

| option | why not, or why |
|---|---|
| allow every waiting query what its evaluator will | A runaway holds the preview for 1,036 quotas: at the default, 500,000 million units. |
| 12 quotas for each, and `undecided` beyond | A tenant may have 10,000 runaways. And with a small quota, a query that needs a tenth of a second is undecided, which `164_preview_of_a_mend_misjudges_queries_that_came_late.py` rightly refuses. |
| **12 quotas for a tenant's waiting queries together, and 2^28 units at least** | Chosen. One limit bounds the time, whatever the tenant has registered. |

The waiting queries are rebuilt in the order of their ids, as by an evaluator. Those after an undecided one are undecided too. Their counts would be right if they went on, but whether they do depends on the rows and
memory that it takes. A waiting query is never listed as broken for `work`, as its evaluator may know of steps that earn it more than the registry has recorded.
The trial step across the gap, whose only use was to find runaways, is gone. The tests are `tests/system/preview/test_undecided.py`.
