# A fixed pace of cuts, set by the size of the network

> **Replaced.** The pace is no longer fixed: see [cuts on demand](cuts-on-demand.md), and [a pace by the load](a-beat-and-a-pace-by-load.md).

## The problem
A write waits for the next cut, and the audit times a cut from its *oldest* write. So the time between two cuts is added to
nearly every diff in full. But a cut costs about 42 ms of CPU over the 400 programs, whatever it holds.

## The options
- **Fixed** (9e00480): cut at once if something has moved and the last cut is an interval old. The interval is 13 µs for each
  input of a program or a view, and at least 5 ms: 30 ms for the reference network, 5 ms at scale 0.02.
- **Adaptive** (7b13093, taken out in 0f15b04): the interval is 4.6 ms times the cube root of the number of transactions that
  wait. That too is 30 ms at the full load, and less under a lighter one.

Single runs of 10 s on an otherwise idle 32-core machine, from one binary. The audit made every check but the oracle's.

| load | pace | cuts/s | p50 | p99 | cores |
|---|---|---|---|---|---|
| scale 1 | fixed, 30 ms | 36 | 49 ms | 81 ms | 7.0 |
| | adaptive | 37 | 50 ms | 81 ms | 7.0 |
| | fixed, 20 ms | 53 | 39 ms | 94 ms | 7.9 |
| scale 1, a tenth of the traffic | fixed, 30 ms | 36 | 39 ms | 70 ms | 3.9 |
| | adaptive | 111 | 23 ms | 79 ms | 7.9 |
| scale 0.02 | fixed, 5 ms | 97 | 11 ms | 95 ms | 1.5 |
| | adaptive | 93 | 12 ms | 120 ms | 1.4 |

In runs this short one hiccup decides the p99: at scale 1 a single stall of the logs of some 50 ms, and at scale 0.02 a fault
that `wake-ups.md` describes. Read the medians.

## The choice
Fixed. The two differ only on a large network with little traffic, where adapting gains 16 ms and takes more CPU for a tenth of
the load than the full load does. An operator who wants that trade has `--pace`.

The guess was that cost follows traffic closely enough for traffic to set the pace. It follows the size of the graph.

The 13 µs then became 16, which is 37 ms for the reference network, to bring the cluster nearer to five times the peer's CPU.
Once [a cut had become cheaper](mailboxes.md), it became 8. That was wrong between hosts, where nothing had: 15 small ones at scale 2 had a
p99 of 4.3 s, and 1.1 s at the old pace. So it is 8 on one host, and 16 on several.

Nor does overload need the pace to adapt. A node that is behind takes all the cuts that are due in one turn, and one cut is
proposed at a time, so a slow disk makes cuts fewer by itself. At scale 3 the same 30 ms gave a p99 of 319 ms.
