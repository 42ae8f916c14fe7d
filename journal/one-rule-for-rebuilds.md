# One rule for rebuilds

> **Partly replaced.** Exact blame is gone, and a query whose rebuild is too much work now [has a gap, and comes back](a-query-has-a-gap.md).

**The problem.** A rebuild's limit of work was a formula with multipliers of 2, 8, 12, 16 and 1,024, a count of the combinations that the rules might meet, and a record in the registry.
Each of five attacks on it had found a healthy query that it ended, and added a term ([bug 79](bugs/bug-79-rebuild-ends-a-healthy-query.md)). Two cases were still open, as were
[165](bugs/bug-165-gap-end-ends-the-wrong-query.md) and [193](bugs/bug-193-a-rebuild-keeps-gateways-unready.md).

**The rule.** A rebuild delays only its tenant, and never ends a query that was within its quotas.

## Work

| option | why not |
|---|---|
| one multiplier: a quota for each row of the views | Three views of 200 rows, each written within one quota, take thousands from scratch. Any polynomial loses to one more atom. |
| one huge multiplier | At the default quota 1,024 is hours already. A larger one only seems to be an end. |
| attempts of 8 times more work without end, in lanes of four threads | It keeps two multipliers, can double the time, and a rebuild waits for others' attempts. |
| **a quota in the pool, and then no limit on a thread of its own** | chosen. At most one quota is wasted. |

The cost: a query that has come to run away within a gap or a skip, and takes no memory, now holds its tenant until it is deleted. Before, it held it for up to 1,036 quotas.
Its thread has a low priority. Holding a query that was registered within the gap to one quota, as it has never run, was tried. A test of previews showed that 0.5.0 serves such queries, so it was undone.

The registry still applies the entries that recorded work. Whether one took a position decides the ids of later queries.

## No limit at all was wrong (271)

A check of the promises showed that this cost was too high. A query that ran away within a gap was never ended, against promise 7, and its tenant's backlog grew on the evaluator's disk under no quota: 71 MB in 90 s.

So a long rebuild has a bound again, from one count: a quota for each pair of rows of the views, and at most 16,384 where nobody has judged the cut. Every known case of bug 79 fits, and the three tests of the old bound are back.
Such a rebuild also ends once its tenant's backlog has grown by `memory` and `history` together. Both can end a healthy query, so bug 79 stays open.
At a cut that has been passed the backlog has no bound, as before.

## Who is ended after a gap (165)

The earlier entry rejected sizes from before the gap, kept in memory: a copy that has started since lacks them, and would end another query than its mate.
It overlooked that such a copy need not end any. It now allows two quotas, one for those that waited and one for those that went on, and leaves the verdict to the copy that knows.
If neither knows, the tenant stays beyond its quota as after a lowered one, and the next query that grows is ended.

The sizes (`footprint.rs`) reserve nothing, so texts that count twice cannot harm a tenant that fits, which is what undid the first fixes. They leave out reads and rows of public views,
and so are used only if their growth accounts for the excess. A skip uses them too: there every query's rows had counted as growth, and the largest was ended.

A preview lacks those sizes. It still names the query that waited, where the evaluator will end the one that has grown.

## Readiness (193)

Three tests of whether a tenant's load was long (a second turn, a turn of 2 s, a long rebuild) missed the tenants that waited for a thread. One timer replaces them:
an evaluator is ready once it has loaded, or has been loading for a second. Until it has loaded it names no streams, so gateways prefer its mate, and `status` calls it `loading`.
