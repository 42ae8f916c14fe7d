# Reads

An application could not read one row. A permission check by `ask` took 640 ms at 1.65 million rows, since an examiner loads the whole view. And `answer` waited only for the latest cut,
so it missed 116 of 200 revocations that had just been acknowledged.

## Where a read runs

| option | |
|---|---|
| Register a query for each key | Every check would be an entry of the registry, and would stay materialised. |
| Magic sets, run by the engine's interpreter | A prototype took 3 µs for a keyed check and 86 µs for a recursive one. But the interpreter needs a word in the tenant's interner for each text, and copies the rows of public views into the tenant's cache. The prototype could therefore take no unknown argument, make no text, and read no public view, which includes the clock. To undo those traces after each read would have touched every path of the verdict. Demanding a negated relation can also leave a magic plan without strata, and that relation was then derived in full. |
| A solver of its own, by tabled resolution | Chosen. It borrows the tenant, so the compiler proves that it leaves no trace. A lower stratum is a subroutine, so negations and aggregates are demanded like anything else. It is a second evaluator of plans, of about 450 lines, and shares the functors and their costs with the first. |

A query with parameters takes an ordinary slot with a plan that has no rules, and holds its indexes as any other query does. So gaps, forks, rebuilds, previews and quotas needed no case for it.

A parameter could have been a placeholder, as in a query's shape. But the compiler computes with numbers, to fold them and to prove that nothing overflows. So it is a column of a relation that is compiled as an input.

The rules that find overflows read whole views. A read runs them only after some number has not fitted.

The first plan asked every relation for what was known. The example's check then took over a second under load: it asked "is the document within this folder?" of a relation that starts at the document, and so went *down* from the folder.
Never to ask by key would be as bad for "all that this user may see", whose rules look the same, and no statistics exist when a query is registered. So a relation that a parameter narrows is tried both ways, with an allowance that grows fourfold.

## How it travels

A read is a watch of one answer with a few more fields. That gave it failover, the choice of copy, credit for long answers, forks and revocation without new code.

## Freshness

The gateway asks each source's leader for its stable position, by a request that existed for transactions in parts, and goes on as if the client had named those positions.
Each distinct question is in flight once, and whoever comes meanwhile goes with the next. The lookup and the tip are shared in the same way.

## Pages

A page's token is its last row, as bytes that sort. An offset would skip or repeat rows, and a snapshot would have to be kept at one copy.

The ordered answer is outside the engine, and is brought up to date from the history by the next read. Keeping it at each diff would have charged the diffs for the reads, and copies that had served other reads would have differed in memory.

A query *with* parameters has no answer to keep. Its long results are kept with the hashes of the keys that were searched, and stand until a row with such a key changes.

| other option | why not |
|---|---|
| Serve later pages at the first page's cut | They would not be fresh. |
| Keep a result until any of its views changes | Beside writes it would never be used. |
| Go through a view in order, and check each row | That costs 50 checks divided by the share that passes, and a further index of each view in each order. |
| Materialise the query for those arguments | Its rows would count in the tenant's verdicts at one copy, and not at the other. |

## What was measured

[The benchmarks](../docs/benchmarks.md#reads) have the figures, of three runs. Trying a relation both ways took the example's check from 9 to 2,100 a second, in single runs of a debug build on four busy cores at 100,000 rows.
Keeping lists was not timed by itself.

A keyed check's own work is lost in a flat profile of HTTP, messages and wake-ups: the solver's hottest functions had under 1% each. Its median of 1.8 ms at 16 connections is mostly waiting,
for a lookup, then for the sources and the tip, and then for the evaluator. To ask all three at once, by the sources that the query had last time, should save a round. The recursive check is bound by
the evaluator's one thread for a tenant, at about 100 µs a read, and there it also delays other tenants' diffs. It should move to the pool or to the standby once a tenant's reads fill that thread.

A run at 30 million rows was cut off by its time limit after the load, so it gave no figure.
