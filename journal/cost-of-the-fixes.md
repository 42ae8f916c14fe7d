# What the fixes of 0.3.0 cost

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
