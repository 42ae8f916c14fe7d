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
