# Guards read their views in place

## The problem
An atom with a `_` that is joined with others read a projection: a copy of the view, with its own indexes, which every changed row enters. The largest tenant of `freight` has 70 of them.
They were most of the tenants' time in its storm, and that one tenant was the storm's longest task.

## The options
A projection may be far smaller than its view. So to do without it can cost work, and indexes on the view, and no query that fitted its quotas may end for that. Nor may two copies differ.

| option | why not |
|---|---|
| Every atom with two named columns is read in place. | This was the prototype. Repeated rows multiply along a join, and the view's 30 indexes can run out. |
| In place at first, and a projection once a limit is met, as groups are split. | Each query would have to keep its template, and be charged for copies that it does not have. |
| A projection is only a name for its view while some column is a key. | It changes no verdict at all. But one update of an ignored column ends it. |
| **Only guards** (`engine/src/planner/in_place.rs`). | Taken. The rules alone decide, so all copies agree. |

Only the first and the last were built.

A guard has all the variables of its rule's other atoms, so the further work is linear in the view. The query gets that much beside its `work`, up to a default quota.
It is searched by one column at most. Such an index is free, as a view can have only one for each column. So the charge for memory only falls.

## What it gained
CPU seconds of all tenants on one thread, by the example `replay --queries --marks`. Single runs side by side on a busy machine, with equal digests. Pairs are storm / restore.

| | before | after |
|---|---|---|
| `freight` at 0.5 | 5.48 / 1.85 | 0.94 / 0.62 |
| its largest tenant | 2.36 / 0.59 | 0.16 / 0.10 |
| its `rebook` | 0.29 | 0.03 |
| `ledger` at 1 | 6.61 / 5.38 | 6.28 / 5.29 |
| `estate` at 0.25 | 0.94 / 0.83 | 0.95 / 0.92 |

The last two are within the noise: few of their atoms are guards with one key. `estate` is charged 243 MiB, where it was 273.

## What it costs
A change of an ignored column now runs the query, and a new key reads all its rows. Beyond some 50 million rows of one tenant's view, the allowance may not cover that.
