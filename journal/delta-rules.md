# Delta rules that are fast enough for storms

> **Partly replaced.** Joins now run [a batch at a time](batch-joins.md), on [packed tables](packed-tables.md).

## The problem
The first design gives programs to differential dataflow for one reason: the delta rules of the prototype `queries_lean` took
28 to 31 s for the storm, against 10 to 12 s. But a dataflow's cost follows the pace of cuts, and that pace is most of a
notification's wait. If delta rules could also win the storm, there would be no trade-off left.

## What differs from the spike
| the spike | here | why |
|---|---|---|
| rows of eight 64-bit values | one record of 32-bit words, with its counts and index links inside | any arity; as a rule one cache line a row |
| every row of an atom is a derivation | an atom that ignores a column reads a counted projection | "any?" and "none?" are one lookup |
| `sum`, `min` and `max` scan their group | a running sum, and a B-tree of values | a small change costs by the change |
| all of a rule's derivations are buffered | a join has its own stack, and counts 64 at a time | no pile of millions, and no deep call stack |
| `a(x), b(x + 1)` reads all of `a` for a change of `b` | the rule is split, and the computed key gets an index | as above |
| every relation is held | not an input that is only copied or projected, nor an output whose rows have one derivation each | a table less at most hops of the storm |
| ranks are 32 bits | 48 | a long life |

## What was measured
`cutwater-bench` on the reference workload (`--scale 1 --seconds 20 --storm`), in CPU seconds of one thread. These four ran
at the same time, once, on 32 cores under a load of about 100. So only the ratios mean much. The three runs at 10 cuts a
second ended with the same row count in every output.

| the 400 programs | steady cores | storm / restore, all in turn | along the longest path | peak MiB |
|---|---|---|---|---|
| delta rules, 10 cuts/s | 0.50 | 4.1 / 6.6 s | 2.6 / 4.5 s | 1,795 |
| delta rules, 40 cuts/s | 0.72 | 4.1 / 6.6 s | 2.8 / 4.3 s | 1,807 |
| our dataflow, 10 cuts/s | 2.36 | 14.0 / 15.9 s | 9.6 / 10.4 s | 3,103 |
| `peer --split --tick-ms 100` | 3.44 with the storm, where delta rules took 1.04 | | | 2,056 |

The best run under less load (about 15) had the storm's hops at 0.64 s (lateral), 0.77 s (both zones together) and 0.58 s
(exposure), and the restore's at 1.00, 1.09 and 0.81 s. The aim of well under 0.5 s a hop is not met.

The 30,000 queries took 0.18 cores at 10 cuts a second and 0.23 at 40, and the bank's 0.7 s for the storm and 1.1 s for the
restore. Without the bank the tenants hold 178 MiB. That is twice the CPU of the spike on a busy machine. A commit takes about
35 µs, spread thinly over the first touch of each of a cold tenant's tables. One cost that the spike lacked is that a view is
held again as its projection without the tenant's column.

## The storm is cache misses
The first version took 6.5 s for the storm. Its profile was loads: hash slots, then rows, then the interner's three in a chain.
One change took it to about half (6.6 and 6.2 s against 2.6 and 3.2 s, side by side). Its parts were not measured apart:

- Rows and symbols are looked up in batches. All the slots of a batch are read first, then all the rows that they name.
- When much of a table changes, its changes are visited in the order of its records.
- Loops over the words of a row are unrolled for widths up to four.
- The zone's `attack` is counted straight into `breach`.

**The hash table is our own**, against the habit of taking a library. With hashbrown behind the same interface, holding
the same hash and id and warmed in the same batches, three rounds side by side gave 6.2, 6.6 and 5.9 s for the storm, against
3.9, 4.2 and 4.0 s; and 7.8, 7.7 and 7.3 s for the restore, against 5.3, 5.5 and 5.3 s. Ours reads one line for a search where
hashbrown reads two, and grows in one pass in order. Its size also does not depend on the hash seed, which budgets need.

**A wrong guess** was that huge pages would remove much of the rest. With mimalloc allowed to use them, the storm was a third
faster in one run and a fifth slower in another. That is within the noise of that day; it is worth trying on a quiet machine.

## What is still weak
- A recursive row whose only remaining derivations are younger than itself falls and comes again, with all that stands on it.
  Such a change costs by that subtree, although the answer may not change at all.
- Join orders are chosen by shape, with no statistics. Of two atoms that are tied equally, the one written first went first,
  until [other-shapes.md](other-shapes.md). In a query it still does.
- A step ran on one thread, and started only when its whole input had arrived, until [storms.md](storms.md).
