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

| each run | last diff, storm / restore | median meanwhile | p99 outside | peak MiB | stolen |
|---|---|---|---|---|---|
| with all three changes | 4.17 / 2.86, 2.66 / 2.40 s | 755 / 1,360, 755 / 874 ms | 571, 510 ms | 12,641, 12,447 | 11, 14 s |
| without staging ahead | 2.96 / 4.67, 1.90 / 2.18 | 1,190 / 1,610, 787 / 668 | 1,090, 606 | 12,255, 12,646 | 78, 5 |
| 16 small tasks on the evaluator's own thread, not 128 | 3.24 / 2.53, 2.47 / 3.54 | 553 / 1,170, 862 / 1,080 | 686, 916 | 12,994, 12,688 | 31, 45 |
| eight shards | 2.67 / 2.15 | 845 / 1,010 | 903 | 12,760 | 21 |
| both of those | 4.31 / 3.33 | 1,070 / 1,560 | 771 | 13,371 | 81 |

So **staging ahead shortens the largest tenant's task, but no gain in the last diff has been shown**. The best of these runs was without it.
One fault was mended afterwards, and not timed: rows that had been staged no longer counted in the task's cost, so the pool could overlook the largest.
[The runs in turn with 0eeeddd](in-turn-again.md#the-wide-storm) came later, once programs were [pinned again](pinning-and-the-allocator.md).

## What is missed
- **The last diff, 2 s:** met in three of these fourteen storms, and missed by up to 2.3 s. On a shared machine, without other traffic or standbys, the storm alone took 1.8 s and 32 CPU seconds,
  14 in the programs and 18 in the evaluators. A third of that was the kernel's, mostly for fresh pages. The ordinary load and its clients leave ten cores.
  In the evaluators no function stands out but the join itself, at under a fifth. Fetching from public views takes about a fifth, with the interests.
- **The median meanwhile, 500 ms:** missed in every run, by 50 ms to 1.1 s. A tenant's last view comes after half a second at best, and the writes of that time wait as long for their answer.
- **The p99 outside, 150 ms:** missed, at 0.4 s and more. Before the storm it was 45 to 93 ms on the quieter machine, but for the first half second. In the burst of 70,000 writes a second that follows the storm, the busiest HTTP thread
  ran for a quarter to a third of the time and waited for a core for two thirds, and the writes' answers alone took 0.3 to 0.8 s at the p99. [More threads](gateway-threads.md#bursts) were not tried again.
- **12 GiB:** missed by 0.2 to 0.5 GiB as a rule. The evaluators have 6.1 GiB, the programs 4.9 and the log servers 1.5.

Next to try are joins that read a public view where it is, without a copy for each tenant, and counting summaries ahead too.

## How it was checked
The evaluator's random test has seeds in which one row is a large cut, and they catch a commit that comes before a staged cut. The simulation stages ahead, and records reads side by side, hundreds of times
in its even seeds, but does not catch that commit there. The random queries of the engine's cross-check catch reads that are lost.
The hunt passed with `--bulk 2000` and 1,072 faults. On an overloaded machine, the oracle agreed with the final cuts of the wide storm and of `provenance`'s, both at scale 1.
