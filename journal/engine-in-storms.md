# What is left of the engine's time in a storm

Profiles of the example `replay`, on one thread of a busy machine, after [views are read in place](views-in-place.md). Times there differ by a fifth from run to run, so these are shares of one profile each.

## What was changed
| change | where | share before | after |
|---|---|---|---|
| Symbols are marked record by record, and a tenant's own views once less | tenants in `freight`'s storm | 20% | 8% |
| A cache scans a public view's changes only if those are fewer than its own keys and rows | tenants in `ledger`'s storm | 6% | 3% |
| It looks at the rows that it holds, if many reads have ended | tenants in `ledger`'s restore | 10% | 7% |
| The nodes of heaps are in an array that is not copied to grow | page faults in the load of `auction` | 9% of the load and four steps | 3% of the load |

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
