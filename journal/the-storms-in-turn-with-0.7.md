# The storms in turn with 0.7.0

`bench/storms ledger freight tessellate`, with 48509a76 and 39ff96b5 in turn, three times each: scale 1, 12 s of traffic, seed 2027, on 32 virtual cores that also ran the clients, without the oracle.
The later build has [resting standbys](a-storm-is-no-failure.md), [chunks of one tenant](chunks-of-one-tenant.md), views that are read in place, and a slower pace, so no gain here is one change's.
The host withheld 40, 168 and 17 CPU seconds from the rounds of 0.7.0, and 7, 40 and 5 from the others, which favours the later build.

No check failed but that of latency: for 0.7.0 in one run of `ledger` and all of `freight`. The audit of the deep storm passed in two more runs of 0.7.0, whose summaries were cut off by a time limit.

| the last diff, in seconds | 0.7.0 | 39ff96b5 |
|---|---|---|
| `ledger`: the storm | 2.57, 1.76, 2.33 | 1.69, **2.14**, 1.56 |
| its restore | 2.21, 1.78, 2.06 | 1.48, 1.43, 1.26 |
| `freight`: the storm | 8.25, 8.34, 5.84 | 0.94, 1.14, 0.97 |
| its restore | 4.64, 5.02, 2.50 | 0.89, 1.08, 0.92 |
| its large write, which in 0.7.0 came before the storm had ended | 6.00, 6.14, 3.59 | 0.99, 1.24, 0.89 |
| the deep storm | 1.47 (one run) | 1.32, 1.44, 1.37 |
| its restore | 1.70 (one run) | 1.86, 1.82, 1.56 |

| changes of copy in the storm | 0.7.0 | 39ff96b5 |
|---|---|---|
| `ledger`: by gateways' watches | 56, 6, 36 | 0, 0, 0 |
| among programs, by first copies | 586, 107, 322 | 6, 1, 0 |
| by standbys | 2,004, 1,610, 2,091 | 0, 0, 0 |
| among the replicas of logs | 1,015, 546, 677 | 607, 867, 767 |
| `ledger`'s restore: all but those among replicas | 2,842, 2,064, 2,455 | 0, 45, 4 |
| `freight`: all | 1,789, 1,894, 1,343 | 0, 0, 0 |
| the deep storm: all | 26 | 0, 0, 0 |

| | 0.7.0 | 39ff96b5 |
|---|---|---|
| `ledger`: the median of all diffs during the storm | 1,310, 985, 1,050 ms | 667, 808, 624 ms |
| outside storms: p99 | 410, 533, 827 ms | 398, 626, 456 ms |
| peak memory | 10.0 to 10.3 GiB | 9.3 to 9.4 GiB |
| `freight`: the median during the storm | 234, 678, 507 ms | **785, 972, 795 ms** |
| outside storms: median; p99 | 9 to 11; 19, 21, 84 ms | **27 to 29**; 43, 49, 46 ms |
| peak memory | 10.9 to 12.4 GiB | 6.6 to 6.9 GiB |
| the reference outside storms: median; p99 | 20; 95 ms | **33 to 36**; 63, 69, 47 ms |

The calm medians have risen with the pace: 65 cuts a second, and not 260 to 390. The medians during `freight`'s storm are over windows of 1 s and of 6 to 8 s, most of which waited for one tenant.

## What is left
- **The aim of 1 s is met only by `freight`,** in two runs of three. `ledger` misses even the promised 2 s in one.
- **The deep storm has gained nothing.** Its path is one recursion and two hops, each on one thread. Neither overlapping them nor spreading one step was built.
- **Readers of logs still change replica** hundreds of times in `ledger`, where acknowledgements have a p99 of 0.4 to 0.5 s. A log server does not say that it is busy. Whether those changes cost time or save it was not measured.
- **Every tenant still waits for all producers of its views.** `freight`'s large write at one depot shows it: the p99 meanwhile is 0.9 to 1.0 s.
- **Not run:** `estate`, hosts of two cores, the oracle at this size, and the time that a kill or a pause in mid-storm costs.
