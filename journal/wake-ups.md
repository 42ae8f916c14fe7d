# Being woken is the cost

> **Partly replaced.** The rests [were removed](cuts-on-demand.md).

## The problem
With programs on delta rules and Unix sockets within a host, the full load at 52 cuts a second had a p99 of 53 ms. But it took
13.9 cores, where the aim is five times the peer's 1.3. In profiles half of all time was in the kernel, and the two largest
symbols in every role were the interrupt that wakes another processor and the switch to the woken task. Bytes hardly showed.

## The options
Each row adds to the one before it. Single runs of 10 s at scale 1 on an otherwise idle 32-core machine, with a cut every 20 ms,
six log servers, four gateways and four shards. The audit made every check but the oracle's. Cores, by role:

| | programs | logs | gateways | queries | all | ack p50 |
|---|---|---|---|---|---|---|
| every message wakes its reader | 7.27 | 2.58 | 2.31 | 1.76 | 13.9 | 4.1 ms |
| a program sleeps until its last input speaks | 5.72 | 2.53 | 2.28 | 1.65 | 12.2 | 3.2 ms |
| spare copies take their cuts in batches | 3.76 | 2.62 | 2.42 | 1.19 | 10.0 | 3.1 ms |
| a busy server rests, for 1,000 turns a second | 3.79 | 1.63 | 1.86 | 1.10 | 8.4 | 6.1 ms |
| 3 log servers, 2 gateways of one HTTP thread, 2 shards | 3.65 | 1.39 | 0.97 | 0.83 | 6.9 | 6.2 ms |

Twelve log servers, the first placement, took 2.98 cores: each has fewer writes to share an fsync among.

- **The last input.** A fan-in can do nothing until all of its inputs have spoken, yet each woke it. Now it waits on the one that
  came last for the cut before (`Io::expect`), and then finds the others waiting.
- **Spare copies.** No tenant waits for the second copies, so they need not be woken for each cut. The logs send them 120 ms of
  cuts at a time, and the batches stay whole down the graph. The price: while a first copy is down, what lies behind it is up to
  120 ms later, and one copy of each query evaluator serves all of its watches.
- **Resting.** `Throttle` lets a thread take eight turns at will, and after that one in each interval.

## What failed, and wrong guesses
- **Batches first made the p99 172 ms.** At a start, many first copies found only a spare listening, and never went back. Their
  question to the preferred copy was answered when that woke for the next cut, *before* it had evaluated it, so it always seemed one
  cut behind. Now the answer is compared with where the reader was when it asked. Then scale 0.02 still had a p99 of 95 ms: readers went
  back only while cuts were flowing, so after an idle start the first second of traffic took the slow way.
- **Acknowledgements of 11 s looked like a slow fsync.** They were starvation: compilers had the processors. A lane has one write
  in flight, so once an acknowledgement takes longer than the gap between its writes, the delay grows without bound.
- **Writing the log into preallocated space** halves a bare fsync (0.52 to 0.23 ms), and was not built: while a gigabyte is being written
  back, both stall alike, for about 300 ms. That wants a disk of their own for the logs. ([It was built later](mailboxes.md).)
- **Resting longer.** Rests of 1 ms had saved 1.6 cores for 3 ms, so 8db0ea9 tried 2 ms, and on the HTTP threads too. In turn with the
  version before it, on a busier machine, that saved 0.25 cores and took the median diff from 59 to 85 ms. A write passes seven
  resting threads, and its lane queues behind it. Taken out in 55f0ea5.

## The choice
All four rows, with rests of 1 ms, and none during a large transfer. One HTTP thread for each gateway was cheapest, but would not carry
40,000 writes a second in bursts of twice that, so there are three. [The runs](benchmark-runs.md) have the result.

Unix sockets were taken on the strength of the profile, and were never timed alone on a quiet machine.
