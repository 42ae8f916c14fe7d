# What a fork has served stands

**The problem.** A [fork](bugs/bug-91-failing-program-stops-other-queries.md) serves some of a tenant's queries while a view of the others lags. A [verdict](a-query-has-a-gap.md) fails those that have grown most once *all* exceed a quota.
The lagging ones may have filled the quota unseen, so any growth in a fork may turn out to be fatal, and its cuts to be within a gap. That was [bug 910](bugs/bug-910-a-fork-serves-cuts-that-a-verdict-voids.md).

Only the option in bold was built. The others were weighed by reading.

| option | why not, or why |
|---|---|
| Give the fork only the room that the others had. | They may have grown since. It is part of the fix, as it keeps the blame where it would be without a lag. |
| Recompute the answer at a cursor within such a gap. | That keeps the cursors, but a replay still has a merged diff for the fork's. A cursor may also be at a cut where the query runs away. |
| Never fail a query that is within its share of the quota, and let forks serve only those. | It needs no log. But a large idle query would fail for a small one's growth, with no lag at all. A share of 10,000 queries is tiny, and texts and public rows are nobody's. |
| Begin a gap only at the cut that has its verdict. | Until then the tenant is beyond its quota, by a quota for each query. |
| Suspend the lagging queries, and have no forks. | Their diffs would be merged at every lag, and the other copy may have served them one by one. |
| Log a fork once, when it is made. | The other copy may fail a query before it reads that. And a query that the fork has let go of must no longer be spared. |
| **Log what a fork has evaluated before it is published, and each failure's cut before that is.** | Of the two for one cut, the first wins. So both copies and every replay spare the same queries. |

**The design.** A *lead* names some cuts, the lagging views, and the other queries that the fork lacks. A *claim* returns the leads at its cut, and bars new ones there. Both are answered by the registry's reply, take no position and cause no cut.
A tenant's leads merge while no claim lies between them, and go when the floor has passed them.

The engine judges as it did. If a query with a lead has failed, the task makes a second commit at that cut, a *reprieve*: the query is rebuilt, and the largest of those without a lead fail until the tenant fits.
To have the engine rank by leads would save that rebuild, but it would have to stop for the registry wherever it fails a query. The reprieve also covers a failure for `work`, which a fork counts with another past.

**What is left.** A fork needs no lead for a cut at which it has nothing to commit, since a query that does not run is not blamed. The exception is the growth of a public view, so a fork [commits at each change](bugs/bug-1203-a-public-view-grew-where-a-fork-had-no-lead.md) of one that its tenant may pay for. If two forks with different queries have served one cut, all of those are spared, and the tenant may be beyond its quota until it shrinks.

**What it costs.** A fork's diffs wait for a write to the registry, and so does a failure. Neither was timed.
A view with more than its eight free indexes is no longer staged ahead, as a query could fail there with no commit for its reprieve.
