# What holds up writes during the wide storm

## The problem
A storm touches neither a log nor the way to it. Yet in a run with the wide storm, the p99 of the writes' answers is over half a second, where 100 ms are wanted.

## What was measured
`bench/run --generator ledger --storm --batch 1000 --no-oracle` for 14 s, on 32 cores of an EPYC, at 3a33210d, which is before the batch engine. Beside it a probe timed an fsync, a request that only an
HTTP thread sees, and one that passes the gateway's role. It also read each thread's `schedstat`. In every other run, all programs and query evaluators had a niceness of 10.
The machine's virtual cores waited 31 to 122 s for their host in each run of 44 s, so the figures are high.

| | as it is | with that niceness |
|---|---|---|
| p99 of the writes' answers | 1,300, 599, 823 ms | 510, 443, 436 ms |
| p99 of all diffs | 5.0, 2.2, 2.9 s | 8.7, 7.1, 6.3 s |
| the slowest fsync | 37, 12, 25 ms | 37, 19, 11 ms |
| the slowest request to an HTTP thread | 423, 120, 188 ms | 108, 107, 83 ms |
| the slowest through the role | 793, 291, 483 ms | 277, 232, 208 ms |
| p99 of how late the driver sent | 351, 253, 263 ms | 217, 184, 174 ms |

**They wait for cores.** At the storm's height the busiest HTTP thread ran for a tenth of the time and was runnable for the rest, and the busiest log server ran for about a fifth.
A write passes a dozen such threads, and the next of its lane waits for it. The cluster and the driver take 24 of the 32 cores on average.

## The options
- **A lower priority for all that is derived** halves the writes' wait, and doubles the diffs'. Rejected.
- **Shorter rounds in the gateway's fair queue** were the first guess, as a round serves every tenant. But the storm's whole rendering is 0.6 CPU seconds, over a dozen threads. Not built.
- **Less CPU for each cut and each storm** is what is left. The target is not met by this build.

## Again, with the batch engine
`bench/timeline` shows the same cause, and that it is there before the storm. In calm traffic the cluster and the driver take 25 of 32 cores, and the gateways' threads run on 3 cores and wait for 6 more.
In the storm they get 1 or 2 and wait for 8, so their queues grow for as long as it lasts. The driver's threads wait likewise, and that counts too.

Three variants of one build, in turn, with 14 s of the same traffic. The commits are "Try more HTTP threads, and a lower priority for programs and queries' workers" and the next, which removes them.
During the runs marked * the virtual cores waited for their host at least three times as long as in the others.

| | p99 of writes | the storm's last diff | the restore's | the gateways' cores |
|---|---|---|---|---|
| as it is | 1,010*, 677, 644 ms | 3.3*, 1.6, 1.7 s | 2.1*, 1.8, 1.7 s | 2.5 to 2.8 |
| four HTTP threads in each gateway | 763*, 575 | 1.6*, 1.8 | 2.3*, 2.2 | 3.2 to 3.7 |
| and a niceness of 5 for programs and the evaluators' jobs | 886*, 342, 335 | 3.4*, 2.5, 2.1 | 3.1*, 2.7, 2.2 | 3.4 to 3.8 |
| and 10 more for all standbys | 471* | 2.2* | 3.1* | 3.8 |

Each only moves the wait from writes to diffs, which are the main job, so none stays. The storm's 12 CPU seconds over the 7 spare cores come to 1.7 s, which is what is measured.
For 1 s, the calm traffic must take five cores less, or the storm [two fifths less](fetching-public-rows.md).
