# One plan for the queries of a shape

**The problem.** The read set leads a changed row to its queries only by equal keys. So 10,000 ranges in one tenant all ran at every cut: `subscribers` had a p99 of 4 s at 100 changes a second,
and did not finish at 10,000. Each text was also parsed twice and planned once, again at each restart, and took 2.9 kB in each copy.

**The roofline.** A changed row needs a few lookups and one encoded diff, about 1 µs, however many queries there are. A query needs its constants, its rows and its cursors: about 250 bytes.

## Options

| option | for and against |
|---|---|
| intervals in the read set, and shared code with the constants in registers | Quotas stay as they are. But each query keeps its tables and a run of its own, so neither its memory nor a change to all answers gets cheaper. Not built. |
| an index of predicates outside the engine | Exact for any test, but a second evaluator, with its own rewinds, fetches and meter. Not built. |
| **a rewritten plan, with the constants as rows** (`datalog/src/shape/`) | Chosen. The engine runs it like any other, with negation, aggregates and recursion. |
| the same across tenants | It would help tenants with one query of each shape. But they advance at their own pace, and have their own symbols. Not built. |

## What the rewriting had to get right

- **Only holes that differ are parameters.** As a parameter, the `"hold"` of `verdict(p, "hold")` would lead from a changed row to every member.
- **Parameters count as constants in the order of joins.** Otherwise two atoms that share only the member look connected, and are multiplied.
- **A selection is stored.** In `link("m1", image), score(image, n)`, a changed score would else go through every link to its image to find the one member.
- **Ranges of symbols need no ordered index.** Their first eight bytes would not do, as names share long prefixes. The key is the bounds' common prefix, and the next eight bytes.
- **From scratch such a rule begins with the view.** At first it began with the members, and 10,000 ranges took 7.9 s to come back after a restart. One new member still scans the view, as it did alone.
- **The compiler looks at some numbers:** it folds them, measures constant ranges, and takes `w >= 0` as proof of monotonicity. Such numbers stay in the shape, or else the text is compiled whole.

## Quotas

To count work and memory for each member inside a batch would slow every join, and reads, symbols and fetched rows have no one owner. So a group runs within the limits of one query,
and is split sixteen ways when it meets one. Only a query that runs alone is ever ended, by the verdict that there was before. For that a member is charged about what it would take alone:
otherwise a tenant could fit only while it shared, and a split would end healthy queries. Reads that members have in common still count once.

The cost: a runaway among 16,384 takes five quotas of work in place of one, and a tenant at its quota runs as slowly as before until it has room again.

## What it gains

The views of four workloads were played through their tenants on one thread (seed 77, ten seconds, a busy machine). Every diff had the same digest with and without groups.
Millions of units of work, without groups and with them:

| | scale | to register | storm |
|---|---|---|---|
| `estate` | 0.15 | 66, 61 | 7, 6 |
| `ledger` | 0.4 | 209, 206 | 49, 46 |
| `provenance`, `tessellate` | 0.3 | the same | the same |

So those gain little: few of their tenants have four queries of one shape. Grouping from two on took `ledger` to 203 and 45, which is not worth giving views both kinds of indexes.
The gain is the large tenant's.

On 32 quiet cores, in turn with d6bc2756, 10,000 ranges with uneven keys at 9,300 diffs a second had a p99 of 8.0, 9.2 and 8.3 ms. The old build had not finished its 4 s of traffic when each run was stopped, 18 s after its start.

Single runs of `subscribers`, on eight cores of a busy machine:

| | |
|---|---|
| 10,000 ranges at 10,000 changes a second, p99 | 32 ms before batch joins, 24 ms with them |
| a copy with those is back | 0.3 s |
| a query's memory, among 200,000 of one tenant | 950 bytes; 670 to 750 once its cursors were boxed, as rising ids left a B-tree's nodes half empty |
| the same among 100 for each of 4,000 tenants | 900 bytes |
| a copy is back, with 200,000; with those 400,000 | 2.8 s; 5.5 s |

What is left of a change to all answers is the evaluator's own thread, at about 2.5 µs a diff against 1 µs for its evaluation. So is half of a restart.

## With read sets or without

fbb30133 dropped the read sets of a tenant's own views, and 95f086a0 brought them back. CPU seconds of steady traffic and of the storm, single runs:

| | with read sets | none for groups | none for any query |
|---|---|---|---|
| `ledger` | 9.8, 2.6 | 10.8, 2.7 | 12.2, 2.4 |
| `tessellate` | 0.78, 0.07 | 0.85, 0.07 | 1.86, 0.07 |

A read set pays for itself in small cuts, and about breaks even in a storm. So it stays, in a flat table that costs one cache miss and is prefetched (`read_keys.rs`).
With that, and a cache of public rows that no longer hashes each for the verdict, `ledger`'s storm went from 2.9, 3.1 and 3.2 s to 2.2, 2.9 and 3.0 s, and its steady traffic from 9.2, 10.4 and 10.5 s to 9.1, 9.5 and 10.1 s.
The two were not timed apart, and the gain is near the noise.

## Not done

- **Public views are still copied** into each tenant that searches them, which is about a quarter of `ledger`'s storm. To read them in place, a join must compare a tenant's words with the view's, at the tenant's version.
- **A group that joins a public view runs on one thread,** as a dry run cannot tell its keys. Dry runs for each stratum would. A group is also not split for its size, so one that has grown since it filled uses one core.
