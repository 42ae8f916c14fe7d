# The run-up to a cut, and what made the tail

> **Partly replaced.** The run-up itself [was removed](wake-ups-again.md).

## The problem
The p99 had stood at about 45 ms for some time, and a faster pace bought 1 ms for a sixth of a core. Profiles were flat. So each role noted when each cut passed it,
and the notes were joined with the audit's record. Milliseconds of one run of 20 s at scale 1 (79142c9 with the notes added), on a machine that ran nothing else:

| | the median cut | the slowest 1% of diffs |
|---|---|---|
| the oldest write waits for its writer's previous one | 0.7 | 3.6 |
| until it is acknowledged | 4.9 | 7.5 |
| until the next cut is proposed | 16.8 | 16.3 |
| until that is committed | 1.3 | 2.4 |
| six hops of programs, of which the first alone takes 3.5 | 5.6 | 7.7 |
| the evaluator | 1.7 | 2.8 |
| the gateway and the client | 1.6 | 2.0 |

Of its 22 slowest cuts, five met a checkpoint, which held each log server for 6 to 12 ms. Four met one turn of 13 to 23 ms in a large program or an evaluator.

## The options
A diff is as late as the write that *just missed* the cut before. So how fast a write commits matters only in the last few milliseconds before a cut,
while a busy log server [rests](wake-ups.md) all the time, four times on each write's way. Single runs of the same kind, without the oracle. The machine's speed drifted by a quarter,
so the logs' CPU is given over the programs'.

| | median | 90th | p99 | logs / programs | all cores |
|---|---|---|---|---|---|
| as it was, twice | 32.3, 31.9 | 35.9, 35.2 | 40.9, 41.4 | not noted; 0.39 | 6.5, 6.2 |
| a pace of 12 ms | 26.1 | 30.0 | 35.3 | 0.35 | 7.8 |
| no rests at the logs in the run-up, and fewer at gateways and evaluators | 29.8 | 33.2 | 44.1 | 0.46 | 8.0 |
| no rests at the logs in the run-up, and rests of 2 ms otherwise | 28.9 | 32.8 | 41.7 | 0.42 | 6.2 |
| programs on 16 cores and not 12 | 32.9 | 37.0 | 43.2 | 0.40 | 7.5 |
| all readers of a source at one replica | 32.7 | 36.4 | 42.3 | 0.37 | 6.8 |
| that, and each source's cut sent as soon as it is published | 33.6 | 37.8 | 47.5 | 0.40 | 7.9 |

The last of these ran while the machine was slowest. Its first hop took 3.4 ms, where its programs' CPU would have led one to expect 4.1.

## Wrong guesses
- *The long turns are sweeps of symbols.* Played through the evaluators alone, 3,300 cuts had one step of over 7 ms. Samples of the real cluster showed `madvise`:
  the allocator gave back what the first load had freed, at whichever allocation next looked at the clock, up to half a minute later.
- *Programs whose sources have not moved need not be woken.* At a pace of 10 ms, 69% of the sources move in each cut. Not built.
- *Evaluators lose time to their rests.* With rests of 0.4 ms their stage was no shorter. They are busy then.

## The choice
- **Log servers do not rest in the run-up,** which is 5 ms or a quarter of the pace. Their other rests stay at 1 ms, as longer ones make writers wait for one another.
  Gateways were left alone: they gained 0.6 ms for a tenth of a core, which the pace can do too.
- **Each source's cut is sent as soon as it is published,** and not after all sixty. The readers stay spread over the replicas.
- **Ahead of a checkpoint each log is archived in a turn of its own.**
- **A thread for jobs gives free memory back when it ends,** a second after its last job. That also lowered the sum of the nodes' peaks.

[The benchmarks](benchmark-runs.md#the-full-load) have the four together. They were not timed one by one.
