# A query that fails has a gap

## The problem

A query that exceeded a quota failed until it was deleted. So a storm ended an alarm for good, at the moment when it was needed.
And as a verdict was final, its blame had to be exact: through cached rows, shared texts, gaps and previews. That had bred 35 bugs, and [bug 79](bugs/bug-79-rebuild-ends-a-healthy-query.md) could not be ended by any bound.

## The design

The registry logs numbered *verdicts*. An odd one begins a gap at the cut of the failure, and an even one ends it at its own cut. The first of each number wins.
An evaluator suspends the query for that gap as it does for a view's, so watches, subscriptions, acknowledged cursors and manifests needed little that is new.

None of the options below was built but those in bold. They were weighed by reading.

| question | option | why not, or why |
|---|---|---|
| how it comes back | register it anew under its id, and recompute the answers before | The diffs before the failure are lost to replays, so two readings of a subscription differ. |
| | **a gap, as for a program** | One merged diff, by code that is already tested. |
| where it is tried | in the tenant's engine | Each attempt stops the tenant's other queries for a quota of work, and the `409` comes and goes. |
| | by recomputing from the streams | That reads whole views for one tenant, every few seconds. |
| | **in a copy of the tenant's views, on a background thread** | Only the copying delays the tenant. The price is that memory, and a second evaluation once it fits. |
| its last answer | in memory and in each manifest, as in a program's gap | A tenant could keep a quota of memory for each of 10,000 failed queries, for ever. |
| | **a diff within the gap deletes it** | It lies on the disk, within the quota `history`. The merged diff nets it out. |
| readers that wait | pin all of the tenant's answers, as in a program's gap | A tenant can open any number of gaps, and would fill the registry's room for all. |
| | **keep that query's history, and acknowledged cursors** | An open subscription keeps its diffs too. A closed watch of several queries needs its acknowledgement beyond the retention, as it does without a gap. |
| who fails | whoever the first copy names, with no care for agreement | Each copy would serve cuts that the other's verdict then voids. |
| | **the growth of a query's own tables, counted alike at every copy** | So the parts that make copies agree stay: `overload`, `departure`, and the sizes of public views. |

## What went wrong on the way

- The bytes of the texts in a query's tables were first counted as its growth. A run that is interrupted or unloaded counted them twice, so copies with different pasts ended different queries: at seed 7 of one test, and seed 233 of two others. It was dropped.
- With own tables alone, small queries that had gained a few rows failed before the reader of a public key that had gained thousands. So an excess that own tables do not explain now counts for each query that has run and reads a public view or makes texts.
- "A wrong verdict costs only time" is not quite so. If two queries do not fit together, the one that is out stays out, though the other may have taken its room. That also goes for one that has waited for a program.
- The operator's gaps pinned nothing either, at first. Seed 368 of `--packed` lost a partial cursor: a tenant that fell behind within such a gap had its rows from before that. So the operator's gaps pin like a program's, and one that lasts keeps its history up to the quota.
- A trial's room was first taken from the tenant's usage, which includes texts that are yet to be swept. So a query never came back to an idle tenant. The task that copies the views now sweeps.
- Beyond eight culprits, more and more failed between two sweeps, which took an idle query with them. Now the first 32 fail one by one.
- The bound on a trial's work first counted only the rows that the tenant held. A failed query holds none of a public view, and so never got enough.
- A link's watermark assumed that no query has a gap unless a view has. To examine every watch of a tenant with a failed query would have slowed all tenants' progress events, so only the watches with gaps are singled out.

## Bug 79

A rebuild that is too much work now begins a gap. The trials of a query that has had an answer get twice the work each time, and the verdict carries the work of the one that fitted, of which the rebuild at both copies then has twice.
The doubling has a bound, or a runaway would hold a thread for hours. Beyond that the quota must be raised, and the query then comes back by itself with its cursors.

## Lines

| crate | before | after |
|---|---|---|
| `tenant` | 6769 | 6250 |
| `examiner` | 3654 | 3567 |
| `query` | 11567 | 12194 |

Without tests and the simulation, the change adds 1,079 lines and deletes 927. **So it misses its aim, which was to delete more than it adds.** Exact blame is gone: `blame`, `footprint`, `made_texts` and the preview's `culprits`.
But coming back is a feature of its own, with verdicts, trials and their pacing, and a failure for good is still needed for a query that a revision breaks.

## Checks

`--verdicts` in the simulation has storms beyond the quota `rows` while evaluators restart, lose their disks and pause. It compares each event with a model, and all readings with each other.
`--packed` has queries that overflow and now come back, with partial readers. Both planted bugs were seen to fail its first ten seeds.

A tenant made about 16 writes a second, each followed by a read, for 30 s. It then registered an endless recursion under a quota of 2,000,000 rows, and went on for 120 s. This is one run, of a build without release settings, on a busy machine.

| | median | p99 | longest | cores of the two evaluators |
|---|---|---|---|---|
| before | 10 ms | 26 ms | 30 ms | 0.013, 0.006 |
| beside the failed query | 11 ms | 28 ms | 43 ms | 0.035, 0.063 |

An independent test on real processes compared about 1,200 merged diffs with a model, and found all exact. It also found three bugs, which are fixed. [Bug 910](bugs/bug-910-a-fork-serves-cuts-that-a-verdict-voids.md) was fixed later.

| bug | how it showed | fix |
|---|---|---|
| 871 | A preview said that removing a view would break no query, though one in a gap named it. | Such a query is left out only of the diffs. |
| 872 | `why` gave a `409` without `temporary`, and refused a cursor from before the gap. | It goes by the verdict at its cut. |
| 873 | Two tenants with ten runaways each took both threads for trials, and a third's small query came back after 12 to 42 s in place of 2. | Short trials have threads of their own, and a tenant's long ones rest together. |
