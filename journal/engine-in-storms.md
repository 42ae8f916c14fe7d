# What is left of the engine's time in a storm

Profiles of the example `replay`, on one thread of a busy machine, after [views are read in place](views-in-place.md). Times there differ by a fifth from run to run, so these are shares of one profile each.

## What was changed
| change | where | share before | after |
|---|---|---|---|
| Symbols are marked record by record, and a tenant's own views once less | tenants in `freight`'s storm | 20% | 8% |
| A cache scans a public view's changes only if those are fewer than its own keys and rows | tenants in `ledger`'s storm | 6% | 3% |
| It looks at the rows that it holds, if many reads have ended | tenants in `ledger`'s restore | 10% | 7% |
| The nodes of heaps are in an array that is not copied to grow | page faults in the load of `auction` | 9% of the load and four steps | 3% of the load |

## On a quiet machine
CPU seconds on one thread of an EPYC, with another seed: the least and most of three runs in turn, storm / restore. The digests were equal.

| | 9bebeb89 | with views in place and all of these |
|---|---|---|
| tenants of `freight` at 0.5 | 4.66 to 6.46 / 1.30 to 1.65 | 0.59 to 0.69 / 0.48 to 0.50 |
| the largest of them | 1.67 to 3.16 / 0.41 to 0.49 | 0.10 to 0.12 / 0.08 to 0.09 |
| programs of `freight` | 1.12 to 1.53 / 0.71 to 0.78 | 0.99 to 1.02 / 0.71 to 0.76 |
| tenants of `ledger` | 4.45 to 4.86 / 3.24 to 3.92 | 4.59 to 4.90 / 3.36 to 3.74 |
| programs of `ledger` | 1.51 to 1.61 / 1.00 to 1.03 | 1.43 to 1.53 / 1.09 to 1.14 |
| programs of the reference | 0.71 to 0.83 / 1.08 to 1.49 | 0.79 to 0.91 / 1.11 to 1.27 |

So the changes to caches made no difference that shows in `ledger`'s whole time. The programs of its restore were 8% slower in all three runs, and the cause was not looked for.

## What gained nothing
Both are in the commit "Try cached hashes of new symbols and room ahead for summaries", and the next removes them.

- **The hashes of a step's new symbols were kept,** so that the growing hash table need not read their texts. Its growth was 18% of `freight`'s programs before, and 22% after.
- **A summary made room for all its rows,** if a sample had only new ones. Summaries were 22% of `ledger`'s tenants before, and 20% after, which is within the noise. It could take eight times the memory.

## Deleted rows are still removed at once
A prototype removed them in slices, after the diff. That halved the tenants' time when half of `freight`'s rows went, but most of it was spent on copies of views, which are gone.
In that case the commit is now 20% of the tenants' time, or 25 ms of the largest one's at scale 0.5. It is 24% of the programs' time, but comes after their results. In the restores of `ledger` and the reference it is 6% and 1%.

Rows that linger would count in the sizes of groups, by which joins choose their order and are charged, and would keep their texts alive. Both would then depend on a copy's past. So it was not built.

## What remains
- `ledger`'s tenants have no large part: a fifth is summaries, a quarter the caches of public views, and a tenth routing.
- Page faults are 38% of the programs' time in the reference's restore, on a virtual machine that gives free memory back to its host.
