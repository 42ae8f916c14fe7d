# Cuts on demand, and no rests

> **Partly replaced.** Under load, the pace now [follows `--wait`](a-beat-and-a-pace-by-load.md).

## The problem
Of a median wait of 33 ms, 16 were the wait for a cut, and 5.3 the write's commit, though an fsync takes 0.2. [The pace](pace-of-cuts.md) and [the rests](wake-ups.md) had both been chosen to save CPU.

## The options
Scale 1 with a thousand producers and [relays](relays.md), on 32 cores that ran nothing else. Single runs of 7 s from one binary, with every check but the oracle's.

| pace | rests | commit | wait for a cut | cut to arrival | median | p99 | cores |
|---|---|---|---|---|---|---|---|
| 18 ms | 1 ms | 5.2 ms | 16.1 ms | 11.2 ms | 33.9 ms | 43.8 ms | 8.7 |
| 4.6 | 1 | 5.8 | 2.4 | 7.8 | 17.6 | 26.8 | 11.6 |
| 4.6 | 0.5 | 3.9 | 3.0 | 6.9 | 14.8 | 65 | 12.9 |
| 4.6 | 0.25 | 2.8 | 3.2 | 6.7 | 13.7 | 78 | 13.9 |
| 4.6 | none | 2.6 | 3.2 | 6.7 | 13.5 | 27.5 | 13.3 |
| 9 | 0.25 | 2.4 | 7.7 | 8.3 | 19.4 | 29.0 | 12.3 |

The pace by itself gains 16 ms for 2.9 cores, and the end of the rests 4 ms for 1.7. The two bad p99s are each one stretch of 60 to 100 ms in which acknowledged writes got into no cut.
The likely cause is that the cut log's lead had moved, which the other servers then learned only at their next tick.

## The choice
The fifth row, since the wait is what counts. The interval is 2 µs for each input, and at least the millisecond in which a cut's time is counted. It is a budget: after a lull four cuts may come ahead of their turns.

- **Up to eight cuts are in flight.** One that begins or ends something waits for the others, and so does a notice of gaps, so nothing that was argued for one cut at a time changes.
  This is for replicas that are far apart. Neither it nor the burst was timed by itself.
- **Standbys' batches end by the cuts' own time.** By each publisher's clock they would end at different cuts, and a fan-in would hold the odd cut for a second batch.

## The result
In turn with d6bc2756, in runs of 10 s with a retention of 6 s. The new build also has the new engine and storage.

| | median | p99 | cores |
|---|---|---|---|
| before | 35, 34, 35 ms | 104, 83, 2,090 ms | 10.9, 10.8, 10.9 |
| after | 18, 19, 21 ms | 52, 58, 60 ms | 16.3, 15.4, 16.8 |
| after, while the floor stands still (one run, outside its faults) | 15 ms | 30 ms | 14.5 |

The aim was 12 and 20 ms on 7 cores, and the roofline is 2 ms. Both are far off. The floor's rise, every 0.6 s here, doubles the p99. In one traced run, a log server's loop spent over 0.8 ms in applying and
publishing 120 times a second, as many fsyncs took as long, and one step of a checkpoint took 19 ms. In profiles, going to sleep and waking others is about a fifth of the CPU of logs, programs and evaluators.
A program's own turn has no hot spot, and was not made cheaper.

## The audit
It knew a cut only if a stream showed it, and progress comes at most every 10 ms. With faster cuts it charged diffs with the writes of cuts that it had missed. More clocks would not help: after a lull they all fire
on the same cut. It now reads all cuts from `GET /v1/cuts`, after the traffic unless the retention is short.
