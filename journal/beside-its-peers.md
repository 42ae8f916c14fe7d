# Beside its peers

[The alternatives](../docs/alternatives.md) give the medians. This entry has the runs behind them, and the figures that they replace.

## The evaluator beside differential dataflow, at f1daa300

The two commands of [bench/engines](../bench/engines/README.md#updates-beside-differential-dataflow) ran in turn, three times each, on an otherwise idle virtual machine with 32 cores of an AMD EPYC.
After every phase of every run, both printed the same first 32 bits of their sum of changed rows. The figures are CPU seconds on one thread, and wall seconds on four.

| case | engine | load | 2,000 steps of 1 | 100 of 1,000 | 4 of 100,000 | peak MiB |
|---|---|---|---|---|---|---|
| `fga` | Cutwater | 0.485, 0.484, 0.386 | 0.080, 0.081, 0.071 | 1.308, 1.286, 1.038 | 3.164, 2.949, 2.870 | 207, 204, 210 |
| | peer | 1.368, 0.717, 0.800 | 0.725, 0.725, 0.867 | 3.804, 3.298, 3.494 | 10.190, 9.258, 9.168 | 784, 776, 812 |
| `reach` | Cutwater | 0.674, 0.705, 0.611 | 0.030, 0.031, 0.035 | 0.260, 0.274, 0.338 | 0.939, 1.036, 0.936 | 138, 141, 141 |
| | peer | 1.672, 1.534, 1.524 | 0.821, 0.778, 0.850 | 15.866, 15.113, 15.265 | 11.791, 10.374, 10.477 | 446, 446, 440 |
| `auction` | Cutwater | 0.777, 0.917, 0.894 | 0.030, 0.046, 0.032 | 0.129, 0.179, 0.128 | 0.316, 0.371, 0.353 | 238, 239, 238 |
| | peer | 0.886, 0.946, 0.896 | 0.100, 0.075, 0.080 | 0.738, 0.634, 0.752 | 0.978, 0.932, 0.980 | 266, 266, 266 |
| `fga`, four threads | Cutwater | 0.339, 0.357, 0.333 | 0.074, 0.063, 0.091 | 1.255, 1.039, 1.212 | 2.197, 2.387, 2.374 | 316, 299, 318 |
| | peer | 0.349, 0.343, 0.325 | 1.331, 1.238, 1.218 | 1.964, 1.684, 1.592 | 4.248, 3.912, 3.436 | 1,071, 1,107, 1,110 |
| `auction`, four threads | Cutwater | 0.692, 0.725, 0.876 | 0.029, 0.033, 0.030 | 0.117, 0.129, 0.124 | 0.309, 0.341, 0.357 | 280, 291, 291 |
| | peer | 0.318, 0.361, 0.248 | 0.180, 0.199, 0.089 | 0.256, 0.282, 0.210 | 0.381, 0.410, 0.270 | 379, 368, 406 |

Version 0.7.0 was behind on `auction`, which was then used to [tune the interval index](small-groups-of-intervals.md), so that case is no longer an independent test. Threads still gain Cutwater little: the peer loads `auction` over twice as fast on four.

## Version 0.7.0

These are medians of three runs on eight shared cores, which differed by up to two times. The circuits of dbsp 0.398, and the drivers for Drasi and Zero, are not in this repository, so those measurements were not repeated.

| case | engine | load, CPU s | updates a CPU second: by 1 | by 1,000 | by 100,000 | peak MiB |
|---|---|---|---|---|---|---|
| `fga` | Cutwater | 0.47 | 23,000 | 68,000 | 107,000 | 246 |
| | dbsp | 2.2 | 410 | 10,100 | 10,000 | 903 |
| | differential dataflow | 1.1 | 2,300 | 25,600 | 34,600 | 789 |
| `reach` | Cutwater | 0.73 | 58,000 | 214,000 | 222,000 | 176 |
| | dbsp | 2.9 | 340 | 4,100 | 16,700 | 660 |
| | differential dataflow | 1.8 | 2,200 | 6,500 | 36,500 | 419 |
| `auction` | Cutwater | 1.9 | 51,000 | 184,000 | 240,000 | 339 |
| | dbsp | 1.0 | 3,900 | 170,000 | 372,000 | 313 |
| | differential dataflow | 0.84 | 27,800 | 198,000 | 386,000 | 250 |

## Version 0.5.0 beside Zero

We measured Zero 1.14 beside **Cutwater 0.5.0**, and have not repeated that with this version. Both followed one Postgres with 2 million rows of 2,000 tenants, on eight cores each.
Each subscriber had four queries, none of them recursive, and every final answer equalled SQL's.

| | Cutwater 0.5.0 | Zero 1.14 |
|---|---|---|
| initial sync | 13 to 23 s | 27 to 28 s |
| memory and disk after it | 3.3 GB and 1.05 GB | **1.4 GB and 0.5 GB** |
| *with 1,000 subscribers and 100 changes a second:* | | |
| from commit to notification: p50 and p99, as the median of five windows | 27 and 180 ms | 74 and 273 ms |
| the best and the worst window's p99 | 48 ms and 8.4 s | 193 ms and **2.5 s** |
| cores and memory | 0.3 and 2.7 GB | 7.4 and 6 to 9 GB |
| all served again after `kill -9` | 3.9 s | 13.7 s |
| *the most with a p99 under 2 s:* | | |
| changes a second, with 1,000 subscribers | 91,000, the writer's limit | 200 |
| subscribers | 24,000 or more, at 20,000 changes a second | 5,000, at 30 |

Treat these figures as rough. A window lasted 15 s, each limit rests on one window, and other work shared the disk. Many small subscribers are Zero's worst case, and it ran as one node though it is meant to scale by adding more.
On the other hand, only Cutwater paid for replication.
