# The operator goes on while a tenant waits

**The problem.** [One tenant waits alone](tenants-apart.md), but the operator's query over all tenants waited with it, and that query drives the quarantine. Within the gap the streams have none of the tenant's rows,
so simply to go on would delete them, and lift its quarantines. `partial=ok` has to keep them as they were, for days if need be, in every copy and after any restart.

| question | option | why not, or why |
|---|---|---|
| where the tenant's rows stand still | in the views, by holding its deltas back | All of the operator's queries share the views, and one that reads no failed program must go on. A rebuilt evaluator would need the tenant's part of every view. |
| | in each query's history | Then diffs, acknowledgements and saved answers need no change. But an event names one cut for the tenant, and two queries of one watch may have different gaps, or none. And a rebuilt evaluator could not go on before it had fetched the rows. |
| | **in the watch** | Chosen. The history has the tenant's rows leave and come back, which is a function of the streams alone. A watch without `partial=ok` sums that across the gap, as it did. |
| what the query reads within the gap | the views as they are | No rebuild. But one view may have the tenant and another lack it. A negation then derives rows that were never true, and these could overflow or outgrow a quota, which ends a query for good. |
| | **a plan without the tenant** | Chosen. Each atom of a view gets `!waiting(t)`, and only within the gap. It is the suspension and the resumption that there were, at one cut. |
| the rows, once the floor has passed | hold the floor | One tenant would fill the logs. |
| | **the gap answers** | Chosen. The registry had them already. Each of the operator's now has a note: whom it lacks, and its cut's positions, which nothing else keeps. |
| what a cursor says | its cut | The same cut stands for other rows in a watch of other queries, or in one that is not partial. |
| | the tenants and their cuts | Any watch could go on from that. But names have no useful limit, and a cursor travels in a header. |
| | **a digest of those** | Chosen. It is left out while nobody is behind, so those cursors serve both kinds of watch. |
| an acknowledgement while a tenant is behind | refuse it | A sink would replay the whole wait after each restart, and its lag would raise an alert. |
| | take it, and let it expire with the history | This was built first, and broke the promise that an acknowledged cursor outlasts the retention. |
| | **save its answers as the history has them, and keep the gap answers** | Chosen. Cursors at one cut share a saved answer, whoever is behind in each, so that cannot have the client's own rows. It begins with the names of the tenants that it lacks. |

But for that one, only the chosen options were built.

**Where it waits or refuses.**

- A query that is registered during a wait has no rows of the tenant from before. To call it behind at cut 0, with no rows, would be exact, and a sink would lift the tenant's quarantines.
- A query that does not keep tenants apart is refused at once, so that this is not learned in an incident. A subscription only waits with such a query: one with `"*"` can gain it at any time, and that must not end a sink.
- The tenant's column is the view's `tenant_column`. A view for the operator alone has a column by inference too, but a revision can change that under an open cursor, which it cannot do to a view's audience. A query over such a view is refused.

**What went wrong on the way.**

- A read for a gap answer was taken for that of an acknowledgement at the same cut, and each waited for the other. The floor stood still (`--tenants`, seed 22).
- A subscription gained a query for which a tenant had been waiting, and that tenant's cut went back in the other queries (seed 159). It now waits.
- With starved programs one copy of the evaluator had a gap that the other had missed. The first saved its gap answers and the second dropped them, for ever, and the floor stood still (seed 436).
  A copy now leaves the answers of a gap that it does not know to the floor.
- A subscription's acknowledged cursor was lost if its queries changed before it was used, as the digest was checked against those that were left (seed 505).
- `sum n * n : { score(t, n), !step(n, _) }` was said to mix tenants, as the rule that suspects its overflow drops `t`. The rules that only find errors are now left out of the analysis.

**What it costs.** The query is rebuilt at the gap's beginning too, and alone, even if others have its shape. Its diffs during the wait count against the quota `history`.

One query with a join and a negation, over two views of a million rows, of which the tenant that overflows has a tenth. The wait is from another tenant's write to its event, in milliseconds.
It is a debug build on a busy machine, with three gaps for each size. No quiet machine was measured.

| rows of the answer | median, calm | median within the gap | the write after the gap begins | the slowest after it ends |
|---|---|---|---|---|
| 9,900 | 2.8 to 6.2 | 4.1 to 6.3 | 405 to 444 | 93 to 111 |
| 1,000,000 | 3.8 to 4.9 | 4.4 to 5.0 | 938 to 1,128 | 714 to 944 |

The third figure includes the program's own load without the tenant. With the large answer, one write of each thousand within the gap took 310 to 424 ms, probably while its gap answer was read.
