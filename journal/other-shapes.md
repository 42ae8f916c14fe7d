# Programs of other shapes

## The problem
The delta rules were tuned on one workload. A *cliff* is a program for which a small update costs far more than its change requires,
or whose first load is quadratic without need. To find them, 23 programs of other kinds were run on made-up rows, 10^5 to 10^6 as a rule
and many of them skewed:

    cargo run --release --example shapes -- delta|dataflow|query crates/bench/examples/shapes/cases/same-zone.dl

Each update deletes or inserts one row, and the inputs take turns, so a table of five rows changes as often as one of a million. There
are 2,000 updates, or as many as fit in 10 s. In every run that ended, the changes added up to the same evaluator's answer from scratch, and
the evaluators that made all 2,000 agreed with one another.

A cell is **the load in seconds; then the median / mean / worst update in µs**. These are CPU times of single runs, on a machine at a
load of 5 to 25, and above a millisecond they are rounded to whole ones. A factor of two is noise.

## The cases that changed
| case | delta rules before | now | a query before | now | dataflow |
|---|---|---|---|---|---|
| `same-zone` | not loaded in 100 s | 0.19; 3 / 4 / 44 | over budget | over budget | over 12 GB |
| `ten-atoms` | 1.6; 6 / 24,000 / 2,000,000 | 0.53; 5 / 8,000 / 134,000 | 3.3; 8 / 84,000 / 827,000 | 3.6; 8 / 86,000 / 919,000 | 1.2; 66 / 18,000 / 386,000 |
| `late-filter` | 0.37; 15 / 629 / 9,000 | 0.31; 8 / 44 / 322 | 0.38; 6 / 529 / 8,000 | 0.43; 8 / 521 / 7,000 | 0.25; 17 / 21 / 135 |
| `triangles` | 0.24; 4 / 5 / 271 | 0.22; 4 / 5 / 41 | 1.1; 9 / 12 / 712 | 1.3; 11 / 14 / 1,000 | 0.47; 36 / 39 / 528 |
| `intervals` | 44.5; 2,000 / 2,000 / 6,000 | 0.18; 5 / 7 / 69 | over budget | over budget | 23.0; 4,000 / 3,000 / 10,000 |
| `window` | 7.5; 23 / 80 / 514 | 0.06; 3 / 4 / 62 | over budget | over budget | 5.4; 43 / 137 / 1,000 |
| `sessions` | 0.28; 4 / 4 / 105 | 0.32; 5 / 5 / 67 | 0.43; 5 / 5 / 104 | 0.36; 4 / 5 / 82 | 0.15; 12 / 13 / 83 |
| `any-witness` | 2.8; 18 / 805 / 11,000 | 0.18; 3 / 10 / 262 | 7.7; 79 / 405 / 5,000 | 5.2; 101 / 745 / 9,000 | 0.11; 17 / 20 / 228 |
| `patterns` | 2.1; 1,000 / 1,000 / 3,000 | 0.04; 111 / 109 / 551 | over budget | 0.05; 136 / 138 / 323 | 0.02; 108 / 93 / 248 |

## The others
| case | rows; changed by an update | delta rules | a query | dataflow |
|---|---|---|---|---|
| `andersen` | 362,242; 18 | 0.73; 6 / 51 / 2,000 | 1.0; 9 / 71 / 3,000 | 0.96; 255 / 736 / 13,000 |
| `cspa` | 516,474; 21 | 1.0; 15 / 43 / 2,000 | 1.5; 25 / 65 / 3,000 | 1.2; 415 / 675 / 10,000 |
| `same-generation` | 225,363; 12 | 0.17; 7 / 11 / 282 | 0.28; 9 / 15 / 527 | 0.21; 94 / 142 / 15,000 |
| `roles` | 791,580; 63 | 0.27; 6 / 26 / 4,000 | 0.73; 11 / 63 / 9,000 | 0.49; 94 / 152 / 8,000 |
| `distances` | 62,182; 4 | 0.35; 3 / 20 / 8,000 | 0.56; 4 / 28 / 12,000 | 0.23; 29 / 85 / 9,000 |
| `computed-keys` | 2,658; 0 | 0.26; 5 / 5 / 78 | 0.44; 5 / 5 / 52 | 0.32; 30 / 30 / 190 |
| `texts` | 210; 0 | 0.10; 50 / 86 / 2,000 | 0.17; 88 / 121 / 2,000 | 0.10; 65 / 76 / 351 |
| `extremes` | 100; 2 | 4.7; 11 / 12 / 88 | 3.4; 10 / 11 / 101 | 1.4; 59 / 62 / 355 |
| `top-three` | 6,001; 0 | 1.1; 31 / 32 / 123 | 1.5; 47 / 49 / 159 | 0.45; 94 / 102 / 326 |
| `closure-linear` | 876,142; 130 | 0.47; 285 / 455 / 5,000 | 0.45; 334 / 673 / 7,000 | 0.91; 5,000 / 7,000 / 43,000 |
| `closure-nonlinear` | 142,510; 50 | 4.9; 86 / 14,000 / 291,000 | 5.3; 91 / 15,000 / 162,000 | 3.4; 30,000 / 38,000 / 194,000 |
| `reach-deep` | 100,008; 0 | 0.18; 2 / 221 / 115,000 | 0.44; 4 / 371 / 196,000 | 0.63; 53 / 2,000 / 688,000 |
| `above-average` | 2,147; 0 | 0.19; 1,000 / 3,000 / 15,000 | 0.26; 3,000 / 6,000 / 20,000 | 0.78; 11,000 / 20,000 / 103,000 |
| `prefixes` | 51,834; 2 | 15.2; 1,000 / 735 / 1,000 | over budget | 37.7; 5,000 / 4,000 / 12,000 |

Recursion, negation and aggregates held up. The cliffs were in joins.

## The order of a join
Of two atoms that are tied equally, the one written first went first. In `zone(a, z), zone(b, z), talks(a, b)` that reads a whole zone for
each machine. Writing the body well does not always help, as each atom has a join of its own.

1. **Statistics, and planning again when they drift.** An average hides a hub, and a query's reads depend on its order. Not built.
2. **The length of each chain, kept in the index.** Every deletion would pay for a further search. Not built.
3. **Keeping partial joins**, as the dataflow does. That is what ran out of memory here.
4. **Forks** (`delta/fork.rs`). The planner writes each plausible order. Where the usual one would read more than eight rows, the join
   walks the chains side by side, and takes the first to end. Nothing is kept, and the choice is made for each key. This was built.

Taking the shortest chain every time would make new cliffs: an atom that has nothing to do with the usual one only multiplies its
cost. So such an atom goes first only if it has two rows at most. Looking at the others from three rows on, and not nine, gained nothing
on the reference workload.

## Ranges and time windows
`first <= ip, ip <= last` was a cross product. Rewriting the rule to join on buckets of several sizes would have served both engines,
but holds each address once for each size, even where there are only five ranges. So the delta rules got an ordered index
(`delta/table/ordered.rs`), which a search uses if comparisons confine it from both sides. Where a key already leaves only a few rows,
as in `sessions`, it gains nothing. Side by side, that case took 1.5 to 1.7 times as long as before.

## Why a query gets neither
At first queries had forks and windows too. `same-zone`, `intervals` and `window` then loaded in 0.3 s or less, and an update of
`late-filter` took 20 µs in the mean. But a query pays for its indexes and its code, and some that had fitted the default budgets no longer did:

| | without | with forks and windows |
|---|---|---|
| two windows on 9,985,600 derived rows of two numbers | answered in 4 s | given up for bytes: an ordered index takes 40 for each row |
| 10,000 queries that each join a star of ten atoms | all answered | 6,420 given up for bytes: the plan has many orders |
| 36 queries with different windows on one view | all answered | 6 given up, as a view has 30 indexes at most |

1. **Not counting what is optional.** A tenant's memory would have no useful bound.
2. **A small allowance for each query.** That suits code, but an index grows with its table, long after the plan was made.
3. **Only on views, while there is room.** Who gets an index then depends on who came first. A query that needs it to fit its work
   could lose it in a restart, and be given up.
4. **Planning again without them, once a budget is met.** It has the same fault, and a query could fail for another's index unless all were planned again.
5. **Only programs get them**, as those have no budget. This was chosen, and a query is joined as it was before.

The price is in the first table: those three cases are over budget again as queries. Such a join belongs in a program, which publishes its result as a view.

## Two smaller ones
- In `exposed(vm) :- member(vm, g), allow(g, port), risky(port)`, each machine was counted once for each risky port. A program now keeps the groups that
  have any. The same could be done where the branch has a variable of the head, but would add a table to the reference workload's `ingress`.
- The cache of patterns held 64 and then started again, so with 65 every match compiled one. It is now limited by its memory.

## What it costs the reference workload
Millions of instructions of `cutwater-bench` at scale 0.05, counted by cachegrind. Runs of one binary differ by about 0.2%.
They were counted while queries still had forks and windows.

| | before | with forks and windows | and with plainer loops |
|---|---|---|---|
| the programs, 60 s of traffic | 7,382 | 7,493 | 7,408 |
| with the queries | 9,125 | 9,272 | 9,183 |
| both, 10 s with a storm | 8,450 | | 8,465 |

Forks are not free: a look along the chain, three more indexes on small tables, and more planning. Most of that was won back by plainer
loops elsewhere, which could have been had without them. At scale 1 the outputs had the same counts. Two first pairs of runs there had
the restore 14 and 24% slower. Four more, in the other order, did not bear that out: 5.0 to 6.2 s of CPU before and 5.1 to 5.7 s after, with 0.32 to 0.36 and
0.33 to 0.34 steady cores, and 1% more memory.

## How it was checked
The random programs hold too few rows for a fork to leave its usual branch. So `tests/delta/joins.rs` sets random joins on skewed rows against the
dataflow; it failed for each of four bugs planted in forks, loose reads and windows, and passed on 15,000 seeds. The comparison with the
reference evaluator passed on 70,000 programs, 25,000 of them with forks made to look at every branch.

## The cliffs that remain
- **Blocks given by a mask or a shift** (`prefixes`), and prefixes of texts, are cross products. A block with a first and a last address is not.
- **A narrow place in a deep recursion** (`reach-deep`). A row whose other derivations are no older than itself falls, and all beyond
  it falls and comes again: up to two thirds of a load, for no change. The dataflow is six times worse. A cure would need the ranks of a row's
  remaining derivations, and so joins from the head.
- **A non-linear closure** of a large component counts every triple. Written a link at a time, one six times as large is thirty times cheaper to update.
- **A comparison on one side only** reads its whole group (`above-average`). A rank keeps a row for each pair of its group.
- **A query** has neither forks nor windows, so it reads a whole hub (`same-zone`, `late-filter`) and pairs every row with every range
  (`intervals`, `window`). It also counts every witness (`any-witness`).
- **`min` and `max`** over a million rows load three times slower than in the dataflow.
- The dataflow has neither forks nor windows.
