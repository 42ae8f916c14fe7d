# What the fixes cost

## Those of 0.3.0

ebc30af has most of them, and was timed in turn with 4162ba9 on a virtual machine with 32 cores (AMD EPYC). The runs were at scale 1, with
`bench/run --storm --batch 1000 --seconds 20 --seed 71 --no-oracle --no-peer`. Every check held in each. The machine's host withheld much
processor time during the first three of the six, so only the later ones compare.

| the reference workload, with the deep storm | 4162ba9 | ebc30af |
|---|---|---|
| p99 outside storms, ms | 101, 96, 49 | 118, 47, 61 |
| p99 of all diffs, ms | 1,600, 1,820, 972 | 1,650, 956, 961 |
| the storm's last diff, ms | 2,280, 1,950, 1,610 | 2,660, 1,680, 1,650 |
| cores | 11.9, 11.2, 10.6 | 11.3, 10.6, 10.2 |
| peak memory, MiB | 6,515, 6,246, 6,488 | 6,902, 7,106, 6,929 |

| `ledger`, with the wide storm | 4162ba9 | ebc30af |
|---|---|---|
| p99 of all diffs, ms | 1,600 | 1,760 |
| the storm's last diff, and that of its undoing, ms | 2,520 and 1,640 | 2,490 and 2,640 |
| start, s | 7.5 | 11.9 |
| cores | 17.3 | 17.6 |
| peak memory, MiB | 12,955 | 12,778 |

The wide storm has one run each, as the other two ran into the time that had been allowed for them. So the only cost that these runs show for
certain is about 7% more memory at the peak of the reference workload, most of it in the programs. Programs with `workers`, whose join is new, were not timed.
Each bug's own entry has what its fix costs in availability, formats and messages.

## Those of 0.4.0

72210aa has most of them, and was timed in turn with 4162ba9 in the same way, three times each. The host withheld some processor time in every run. No answer was checked against the oracle, and every other check held, but for that of latency below.

| the reference workload, with the deep storm | 4162ba9 | 72210aa |
|---|---|---|
| p99 outside storms, ms | 55, 58, 46 | 57, 50, 48 |
| p99 of all diffs, ms | 1,350, 1,050, 999 | 1,270, 1,050, 1,020 |
| the storm's last diff, ms | 1,750, 1,640, 1,630 | 1,690, 1,640, 1,610 |
| start, s | 7.2, 6.2, 6.0 | 7.3, 7.3, 7.2 |
| cores | 11.1, 10.3, 10.3 | 10.6, 10.3, 10.5 |
| peak memory, MiB | 6,820, 7,285, 6,717 | 6,214, 6,366, 6,070 |

| `ledger`, with the wide storm | 4162ba9 | 72210aa |
|---|---|---|
| p99 of all diffs, ms | 2,390, 1,960, 2,450 | 2,120, 2,650, 2,370 |
| the storm's last diff, ms | 3,330, 3,060, 3,230 | 3,020, 3,470, 3,530 |
| start, s | 8.2, 8.6, 9.1 | 9.0, 9.1, 10.9 |
| cores | 17.3, 16.5, 16.6 | 17.7, 17.4, 17.1 |
| of those, the query evaluators' | 7.1, 6.9, 7.0 | 7.8, 7.7, 7.7 |
| peak memory, MiB | 12,572, 12,687, 12,427 | 13,238, 12,425, 13,190 |

So a start takes about a second longer, and in the wide storm the evaluators use a tenth more CPU. Latency is level within the noise, and the reference workload takes less memory than before.
**On this machine the wide storm missed the 2 s of promise 4,** in all three runs of 72210aa and in two of 4162ba9. Programs with `workers` were not timed.

## Those of 0.5.0

5603e5a was timed in turn with 4162ba9 in the same way, three times each. No answer was checked against the oracle. Every other check held, but for that of latency in the first wide storm of 4162ba9.

| the reference workload, with the deep storm | 4162ba9 | 5603e5a |
|---|---|---|
| p99 outside storms, ms | 40, 42, 43 | 52, 45, 54 |
| p99 of all diffs, ms | 869, 828, 866 | 915, 930, 956 |
| the storm's last diff, ms | 1,730, 1,570, 1,570 | 1,710, 1,590, 1,640 |
| start, s | 7.0, 5.9, 6.1 | 7.8, 7.7, 7.7 |
| cores | 9.8, 9.4, 9.8 | 10.3, 10.4, 10.5 |
| peak memory, MiB | 6,990, 7,127, 7,068 | 6,671, 6,497, 6,542 |

| `ledger`, with the wide storm | 4162ba9 | 5603e5a |
|---|---|---|
| p99 of all diffs, ms | 2,520, 1,350, 1,620 | 1,460, 1,790, 1,860 |
| the storm's last diff, ms | 3,150, 2,150, 2,610 | 2,160, 2,470, 2,640 |
| start, s | 8.2, 7.7, 7.9 | 9.8, 9.4, 10.0 |
| cores | 17.5, 17.0, 16.5 | 17.8, 18.0, 18.0 |
| of those, the query evaluators' | 6.9, 6.6, 6.7 | 7.5, 7.9, 8.1 |
| peak memory, MiB | 12,734, 13,005, 12,585 | 12,791, 12,957, 13,008 |

So all the fixes since 4162ba9 together cost about 6% more CPU, 10 ms of the p99 outside storms, 7% of it over all diffs of the reference workload, and up to 2 s of a start. The wide storm's latency is level within the noise.
Programs with `workers` were not timed.

## Those of 0.6.0

4b0f51c was timed in turn with 4162ba9 in the same way, three times each. It lacks the last mends of bugs 60, 182, 225, 227 and 230. No answer was checked against the oracle.
The machine was noisier than before: in two runs of 4b0f51c and one of 4162ba9, its cores waited four times as long for the host's.

| the reference workload, with the deep storm | 4162ba9 | 4b0f51c |
|---|---|---|
| p99 outside storms, ms | 45, 53, 57 | 70, 57, 43 |
| p99 of all diffs, ms | 1,010, 1,120, 1,090 | 1,080, 1,190, 937 |
| the storm's last diff, ms | 1,650, 2,060, 1,810 | 1,800, 1,910, 1,650 |
| start, s | 7.1, 6.6, 6.3 | 8.3, 8.2, 8.0 |
| cores | 10.4, 10.5, 10.9 | 11.4, 11.3, 10.8 |
| peak memory, MiB | 6,349, 6,864, 7,039 | 6,400, 6,408, 6,423 |

| `ledger`, with the wide storm | 4162ba9 | 4b0f51c |
|---|---|---|
| p99 of all diffs, ms | 2,940, 1,510, 2,960 | 2,870, 2,560, 1,920 |
| the storm's last diff, ms | 2,840, 2,400, 3,690 | 3,910, 3,660, 3,070 |
| start, s | 8.6, 7.9, 8.8 | 9.9, 11.0, 10.5 |
| cores | 17.6, 16.7, 17.5 | 17.8, 17.9, 18.5 |
| of those, the query evaluators' | 7.0, 6.5, 7.4 | 8.2, 8.1, 8.2 |
| peak memory, MiB | 12,626, 12,756, 12,488 | 13,060, 12,716, 12,587 |

So all the fixes together cost 2 to 8% more CPU, and about 2 s of a start, much as those of 0.5.0 did. The p99s are level within the noise; the wide storm's last diff came 0.8 s later in the median.
**The wide storm missed the 2 s of promise 4** in two runs of each commit. Every other check held. Programs with `workers` were not timed.
