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

## Earlier figures of bench/engines

These stood in that folder's README until f1daa300.

Wall seconds for `auction` with two million bids, on a quiet EPYC at 8cd90322: the least and most of three runs, and of six for the peer. 9bebeb89 is in brackets.

| | threads | Cutwater | differential dataflow |
|---|---|---|---|
| the load | 1 | 0.83 to 0.92 (1.81 to 1.99) | 0.83 to 1.37 |
| | 4 | 0.75 to 0.82 (1.72 to 1.90) | 0.26 to 0.55 |
| 4 steps of 100,000 updates | 1 | 0.32 to 0.42 (0.95 to 1.13) | 0.98 to 1.37 |
| | 4 | 0.36 to 0.42 (0.86 to 0.91) | 0.33 to 0.49 |
| 100 steps of 1,000 | 1 | 0.15 to 0.19 (0.31 to 0.38) | 0.61 to 0.77 |
| peak MiB | 1 | 238 to 244 (309 to 334) | 250 to 266 |

Threads gain next to nothing here: one index and the heaps of `max` are each built by one thread.

### The evaluator alone, at a74bbfb8
`cargo run --release -p cutwater-tenant --example program -- programs/tc.dl WORK/data/g2k` gives CPU time on one thread, without parsing. FlowLog's is of its whole process, with parsing.
These are the least and most of two runs on a busy machine, with d6bc2756 in brackets.

| | from scratch, s | FlowLog, s | one fact, mean µs | 1% of the facts, ms |
|---|---|---|---|---|
| `tc/g2k` | 1.5 to 1.7 (3.0 to 3.6) | 4.2 | 490 to 520 (1,430 to 1,490) | 26 to 28 (108 to 120) |
| `sg/g2k` | 3.0 to 4.2 (6.9) | 8.0 | 720 to 1,020 (1,770) | 49 to 66 (143) |
| `sssp/grid` | 0.25 (0.40 to 0.62) | 1.9 | 180 to 190 (210 to 320) | 360 to 390 (800 to 930) |
| `cc/peers` | 0.16 to 0.20 (0.34) | 0.52 | 4.9 to 6.8 (4.8 to 7.3) | 2.6 to 4.0 (6.8 to 7.7) |
| `least/rmat20` | 1.3 to 1.7 (1.8 to 2.1) | 2.9 | 4.2 to 4.6 (3.0 to 3.9) | 42 to 43 (78 to 80) |
| `reach/rmat20` | 2.2 to 2.8 (6.8) | 3.5 | 4.3 to 5.9 (3.9) | 49 to 51 (126) |

### Least values, at 48af178
CPU time on one core: Cutwater's, and then FlowLog's. From scratch it is the best of three runs, and an update is the mean of deleting and inserting.

| | from scratch, s | one fact, ms | 1% of the facts, s |
|---|---|---|---|
| `sssp/grid` | 0.38; 1.91 | 0.43; 44 | 0.51; unfinished |
| `cc/peers` | 0.22; 0.52 | 0.10; 0.66 | 0.006; 0.89 |
| `least/rmat20` | 2.57; 2.16 | 0.052; 0.085 | 0.046; 0.32 |

From scratch Cutwater takes about twice the memory, as it keeps what deletions need and FlowLog's batch engine does not.

### 0eeeddd, over FlowLog
On these and on real graphs, on a busy machine, so a factor under 2 is noise.

| | | |
|---|---|---|
| updates of one fact; of 1% (13 cases) | 0.15; 0.21 times the CPU | well ahead: keep it so |
| from scratch, one thread (9 cases) | 0.96 times the CPU | datatoad, interpreted and columnar, takes 0.4 of ours |
| the same, eight cores | 1.6 times the wall time | we gain 0.8 to 2.3 times from them, FlowLog 4 to 6 |
| `sg` on a graph with hubs | 10 times | a join of three keeps no projected middle; `sg_split` does it by hand |
