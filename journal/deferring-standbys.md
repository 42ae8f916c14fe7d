# Standby copies wait for an idle host

## The problem
After [the first attempt](wide-storms.md), the wide storm still missed its aims: the last diff within 2 s, and the median of all diffs
meanwhile within 500 ms. **The median is now met, but for one restore of four. The last diff is still missed**, and the seconds after a storm are slower than they were.

Samples of the whole machine showed the standby evaluators with 7 to 9 cores while the first copies had 6 to 12, although their niceness was 18.
To see what could be gained at most, the same traffic ran with `--replicas 1`.

## What was tried
Each row is one run of `ledger.py --storm` at scale 1 with `--batch 1000`: 16 s of the same traffic, on 32 cores of a Xeon that was being sampled, without the oracle.

| | last diff, storm / restore | median meanwhile | p99 outside | p99 of all |
|---|---|---|---|---|
| before | 2.68 / 1.95 s | 605 / 500 ms | 75 ms | 1,910 ms |
| no standbys at all | 2.03 / 1.48 | 314 / 395 | 51 | 1,320 |
| a standby waits for the first idle 100 ms, and 2 s at most; and 3 below | 2.58 / 1.70 | 181 / 355 | 229 | 1,700 |
| the same, with half the workers, at the usual priority | 2.60 / 2.12 | 119 / 370 | 297 | 1,660 |
| 1, 2 and 3 below | 2.40 / 1.80 | 82 / 370 | 170 | 1,440 |
| **1 to 4** | 2.20 / 1.57 | 90 / 351 | 162 | 1,210 |

1. **A standby that nobody reads does large work only after a window in which a third of its host's cores was idle** (`runtime/src/deferral.rs`).
   With one length of window and one limit, hundreds of standbys began in the same instant and filled the machine again. So both are random: 0.1 to 0.4 s, and 2 to 4 s.
2. **A bulk count runs from inside the engine's pool.** Tenants do use the parallel phases, but the largest spent 0.65 s in them on the full machine, against 0.17 s
   when its rows were replayed alone. Each of its hundreds of phases had to wake a thread, and then its caller. It is now about 0.4 s, by the samples of two runs.
3. **A growing hash table writes its fresh pages first.** Read first, each page faulted twice, and the interrupts cost the evaluators 0.7 of 15 CPU seconds.
4. **The workers' lower priority is gone.** It was no better in this one pair of runs, nor when it was added.

Then the build before (146b728) and the one with all four took turns on an idle EPYC of 32 cores, with a new seed, for 20 s each, without the oracle.
Both have the engine's smaller tables, to which the lower memory is due.

| | before | after |
|---|---|---|
| the storm's last diff | 4.72, 3.41, 3.90 s | 3.37, 4.07, 3.54 s |
| the restore's | 3.08, 2.64, 2.66 s | 2.25, 2.74, 2.15 s |
| the median during the storm | 786, 780, 777 ms | 225, 405, 252 ms |
| during the restore | 832, 703, 574 ms | 429, 448, 590 ms |
| the p99 of all diffs | 3.24, 2.46, 2.72 s | 2.12, 2.47, 2.05 s |
| the median of all diffs | 67, 55, 65 ms | **103, 160, 149 ms** |
| the p99 outside storms | 139, 106, 222 ms | **333, 367, 383 ms** |
| the p99 of the writes' answers | 1,020, 642, 748 ms | 388, 415, 386 ms |
| peak memory | 12.0, 12.8, 12.3 GiB | 12.2, 12.3, 12.2 GiB |

The storm's last diff shows no gain there: it is within the range from before. All six runs failed the audit's check of 2 s, and held all others.
That machine's ordinary load and the driver take 25 cores, so it is hardly ever idle enough, and the standbys work when their limit has passed.

One run of the deep storm on the Xeon had its last diffs after 1.71 and 2.00 s, and a p99 of 66 ms for the tenants outside it. The build before was not run beside it.
The oracle judged 35 cuts of the wide storm at scale 0.1. The hunt passed with `--bulk 2000` and 336 faults, and so did the simulation, whose hosts now claim to be busy or idle.

## Why it is kept
The standbys' work has to be done some time. It now slows diffs by tenths of a second after a storm, where it slowed them by more during one.
The p99 of all diffs, which is what is promised, is lower by about a fifth.

## Weighed, and not built
- **A fixed delay.** A first copy that is paused is left only for a standby that is further on, so each such failover would cost the whole delay.
  With idle time as the signal, a stall frees the host, and so the standby.
- **A tenant's queries in parallel.** Replayed alone on a busy machine, the largest tenant took 0.83 s: 0.17 to count its rows and summaries, 0.05 to route them,
  0.25 in three queries that fetch from public views, and 0.33 in 580 small ones. About three quarters of the last could run in parallel, for a gain of some 0.2 s.
  They share the quota of memory, so each would need a part of it and a second try alone, with the same verdict at every copy.
- **A whole task inside the engine's pool.** A thread that waits there takes other work, which could be another tenant's runaway.

## Shards on many hosts
On 102 hosts the storm took 6.6 s with six shards, as only six hosts of two cores evaluated its 15 CPU seconds of queries. There is now a shard for each 8 hosts, and not 16.
**That is reasoned, and not measured.** It is not more because each shard costs every view's publisher a packet for each cut.

## What is left
- The largest tenant has its rows after 0.7 s, and its queries then need about a second on one thread.
- Standbys that catch up have no limit on their threads, only a low priority.

## What it showed in the spool
With this change, the long restart with small buffers failed its check that no node stays busy for 500 steps. A replaying standby pushed a slow tenant's backlog
about as fast as the spool wrote it out, one write a step, so the spilling never ended. The spool now writes up to eight times in a step, until it has made up for what
was pushed since the last. The test is unchanged. The storms were not timed again.
