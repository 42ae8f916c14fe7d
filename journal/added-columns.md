# Added columns: rows are stored short, and fitted to each reader

## The problem
One more column in a view broke every query of it, and a source's relation could not gain one. The remedy was a second relation and a second view, and every tenant and producer had to move to those.

The options below were weighed on paper. Only the chosen ones were built and measured.

## Views

| option | why not |
|---|---|
| Pad old queries' atoms with `_`. | It is wrong: each `_` in an aggregate is a variable, so `count : { v(_, _) }` would count rows that differ only in the new column. And every tenant's table would change its width at one cut. |
| Give each old query a rule that projects the view. | Every query would be rebuilt at the revision's cut, and its copy of the view would count against its tenant's quota. |
| **Keep the old view's id, as a projection of the new relations.** | Chosen. It costs one more copy of the view in the evaluators. |

To the old version the revision is then an ordinary change of `from`, whose difference cancels out. No query is touched. Views count their rows already, as they are unions, so a projection that repeats a row needed nothing new.

**Which version a query reads.** The first sketch compiled a query by the ids that the registry has recorded for it. But those are not in the registry's stream, `recover` binds them anew from the text, and `ask` has none.
The text has the answer: all its atoms of a view have one number of arguments. So the registry is unchanged, and a repeated `PUT` compiles as it did. It follows that a new query may use an earlier form too, which a tenant that makes
queries from a template needs anyway. A number of columns that the view has never had is still an error.

An evaluator that starts follows an earlier version only once a query names it, as it does the clock. It does not let go of one while it runs: that would need every tenant to drop a table, for memory that the next restart frees.

**Names count when columns come.** Views were compared by their types alone. `(tenant, vm)` and `(tenant, zone, vm)` are all symbols, so a column in the middle would have passed for a last one, and old queries would have read zones as machines.

## Sources

| option | why not |
|---|---|
| Rewrite the rows at the declaration. | One entry would cost as much as the relation, and every reader would see all rows go and come. |
| Store new rows whole, and old ones as they are. | One row would have two forms, and the heap finds rows by their bytes. |
| Trim the defaults at the gateway. | The log could not give a transaction back as it was sent. |
| **Trim them in the log's state machine,** by its declared table. | Chosen. Old rows are in that form already, and a retry across the revision has the same digest. |

A subscription names the reader's columns and their defaults, and the publisher pads or cuts. The reader could not do it, as the publisher may have to select by a tenant or a worker's key in the new column.
Since running programs must not see a column appear, every reader of a source names its width. That an input may leave out columns with defaults then came almost free, and spares those programs a rebuild.

**When the log hears of a column.** New relations are [declared before the commit](declared-relations.md), and a discard leaves a hole. For columns that would have needed a way to take one back, and a counter against late declarations.
To declare at the commit avoids both, but a cut could then have a wide row and not the commit, and a backup of that cut would restore rows that its catalog does not explain. So a column is declared once the revision's first cut is recorded.
That can take a while, so the table's digest leaves such columns out, and a write says how wide its rows are. Only one that uses the column waits.

**A default never changes.** Postgres keeps the value of old rows apart from the default of new ones. Here an old producer's delete must find the row that it inserted, so the two have to be one. Nor can a default be removed, as the network file would then
no longer say what the log means. For the same reason a column cannot be rolled back.

**A delete by key.** `["vm-1", null]` with the default appended would miss the row once another producer has filled the column in, though its writer means any row with that key. So in a delete that has a null, what is lacking matches anything.

## What it costs
Nanoseconds a row in `Arity::fit`, for a million rows of four columns: the range of seven runs of a release build, on a busy machine.

| | rows that fit | one column cut off | one default added |
|---|---|---|---|
| plain rows, as in small cuts | 5.9 to 6.3 | 29 to 34 | 39 to 44 |
| coded chunks, as in loads and storms | under 0.01 | 11 to 13 | 16 to 22 |

A network without added columns pays the first column, for each reader of a source. Programs' streams pay nothing. A chunk could lose a column without being coded again, which was not tried.

## What the tests found
- The cut log's leader told two tables apart by their digest, which had just been made blind to added columns. So it never declared one, and wide writes waited for ever.
- `suppose` looked for the symbols of a supposed row in every column, and the examiner stopped at one that the row lacked.
- The simulation's `--columns` adds up to two columns under faults, with writers and queries of every width. It found [bug 285](bugs/bug-285-a-stream-loses-its-tail.md), which has nothing to do with columns.
  It also found that the simulated operator did not drain a lost host to which a gateway had been moved after the loss. Those were the only failures in 1,290 seeds.

`bench/run --batch 1000 --column` adds one from the sources to a view under load. At scale 0.03, with a debug build, a storm and five faults, every check held, and the oracle judged 41,676 answers at 39 cuts.
