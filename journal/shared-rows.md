# Whose are the rows that tenants share

**The problem.** Planning adds relations that follow from tenants' rows and have no column for the tenant: the lists of deadlines, and an aggregate's rows for a value from outside its braces.
Their work and memory were nobody's, so one tenant could fail a program for all ([1047](bugs/bug-1047-deadlines-belonged-to-nobody.md), [446](bugs/bug-446-an-aggregate-over-a-range-mixes-tenants.md)).

| option | why not, or why |
|---|---|
| give them the column | It was built for 446, and undone: the rows multiply by the number of tenants. |
| one turn for all shared work, and then set aside all who wrote in the cut | Many small tenants would end that turn together, and a load has no writers. |
| look for the tenant in the rule that reads the shared rows | Its tables are of a later stratum, and are not filled when the runaway is met. |
| **follow the copied values back to a table with tenants** | Chosen. The plan stays as it is, and no index is kept. |

Of the last three, only the chosen one was built. `plan/src/shared.rs` finds which columns are copied from which. A sampled row is a *claim*, and one pass over the demanding tables settles many (`engine/src/eval/claims.rs`).
A tenant must have a fitting row in each table that the demand joins on the tenant ([1470](bugs/bug-1470-a-group-from-two-atoms-was-blamed-on-bystanders.md)).
For memory that is done once a step has failed. For work it is done whenever the claims come to 16 units for each row of those tables. Until then they count towards a [permit](permits.md) as if they were one tenant's.

Tenants that demand the same row pay equal parts. Charged in full, thousands who share one long but lawful group would each be set aside in turn.

**Where nothing is copied.** A computed demand, as with `x = y + 1`, is split so that a table has the tenant beside the group. If the group comes only from a common relation, or is computed within another aggregate or a recursion, the tenants that have just written share the charge, or else all.
That may name a bystander first, who returns by its trial. As ever, a wrong guess costs a load and never a wrong row.
