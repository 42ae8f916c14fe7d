# A tenant stages large views ahead of the others

## The problem
After [the second attempt](deferring-standbys.md) at the wide storm, a large commit's queries came to run side by side (c6fad4c). The storm still ended with its largest tenant.
All runs here are of `ledger.py --storm` at scale 1 with `--batch 1000`, for 16 s, without the oracle, on 32 cores of an EPYC that ran nothing else. The evaluators logged the time of each phase.

The large views reached the evaluators after about 0.4 s, and the last view of the largest tenant after 0.6 to 1.5 s. Only then did its task begin, which took about a second:

| milliseconds, in six runs | storm | restore |
|---|---|---|
| catching up with a public view | 21 to 114 | 23 to 75 |
| decoding and counting its 11 MB of rows | 113 to 296 | 58 to 207 |
| summaries | 100 to 313 | 15 to 39 |
| routing | 75 to 189 | 84 to 149 |
| fetching from public views | 103 to 272 | 28 to 50 |
| the queries, side by side | 139 to 276 | 122 to 286 |
| recording their reads, on one thread | 62 to 112 | 92 to 169 |
| the queries that run alone | 52 to 74 | 27 to 71 |

## Two things that did not help
Two runs of each, in turn. The last column is how long the virtual processors waited for real ones during the traffic.

| | last diff, storm / restore | p99 outside | peak MiB | stolen |
|---|---|---|---|---|
| as it was, but for standbys' jobs at a niceness of 19 | 2.90 / 2.23, 1.94 / 1.43 s | 468, 482 ms | 12,512, 12,837 | 18, 2 s |
| programs' large steps and ordinary workers at a niceness of 7, and a standby on one worker while its host is busy | 1.96 / 1.57, 2.13 / 2.12 | 481, 459 | 12,336, 11,938 | 3, 14 |
| that, with transparent huge pages in all servers | 2.41 / 1.64, 2.34 / 1.68 | 406, 423 | 13,280, 12,973 | 3, 13 |

Neither was kept. **It was a wrong guess that the standbys' catching up sets the p99 outside the storms:** with one worker for each, that stayed as it was.

## What was done
- **Staging ahead.** A tenant that waits for a view puts the large ones that have come into its tables, and catches up with the public views. That was [weighed before](wide-storms.md#weighed-and-not-built),
  and put aside because a deletion, or late rows of a view that nobody reads, cause a commit at the earlier cut. One rule closes all such ways: a tenant that has staged rows makes no commit before their cut.
  Reads and compiling need no commit, and go on. The rows stay in the backlog until their cut is applied, so progress is worked out as before.
- **The reads of queries that ran side by side** are recorded along all paths at once.
- **Interests in public keys** are in hash tables and not in B-trees, and a public row's history is looked up only if it has one. In samples of a busy machine this moved more time than it saved.
  Most of it is cache misses, and cache lines that cores take from one another.

The machine for the next eight runs was a worse one, with 5 to 81 s stolen, and the last diffs (1.9 to 4.7 s) tell more of that than of any switch. The phases can still be compared:

| the largest tenant, once its last view has come | without staging ahead | with it |
|---|---|---|
| public views, decoding and counting | 259 to 786 ms | 2 to 152 ms, and 401 ms in one storm in which nothing was staged |

Recording the reads took 30 to 117 ms. Neither eight shards, nor leaving more small tasks to the pool, showed a gain. The second took the evaluator's own thread from 57% of a core to about 38%.
