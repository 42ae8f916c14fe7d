# The benchmarks before the release

These sections stood in docs/benchmarks.md at 7f2135f5. "Now" means that build, and "earlier" means 0.5.0 or before. Higher loads, revisions, `why` and 399 hosts have not been timed since.

## One machine

A virtual machine with 32 cores, which also runs the clients. Its host has other guests, and *withheld* is the processor time for which it waited during a whole command. That can double a p99.

These are [runs](the-floor-and-the-tail.md#the-result) at scale 1 with a retention of 6 s, so that history is dropped all the time. They had no storm, and no oracle.
The present build [writes more](the-floor-and-the-tail.md#what-waiting-for-a-turn-broke) at so short a retention, and has not been timed with it.

| withheld | runs, of 20 or 26 s | from a write to its diff: median | p99 | cores |
|---|---|---|---|---|
| 1 to 3 s | four | 14 to 16 ms | **25 to 29 ms** | 14.8 to 15.7 |
| 28 and 37 s | two | 19 and 24 ms | 64 and 63 ms | 15.9 and 17.0 |

### Storms

A storm is one small write that changes millions of derived rows, and its *restore* is the write that undoes it. The **deep** storm is in
the reference workload: one deleted route retracts 2.25 million rows of one tenant, at each of three programs. The **wide** storm is in the
`ledger` workload: an embargo changes 3 million rows of views, across 4,000 tenants.

Scale 1 with `--batch 1000`, in [three runs](the-storms-in-turn-with-0.5.md) each, in turn, of 24 s (deep) and 16 s (wide). The host withheld 6 to 134 s from each deep and wide run together, and 13 to 32 s from those of 0.5.0.
Most figures of one deep run of 0.5.0 were lost, so the table lists the other two.

| | deep: now | 0.5.0 | wide: now | 0.5.0 |
|---|---|---|---|---|
| the storm's last diff | **1.5 s** (1.8) | 1.6 and 1.7 s | **1.8 s** (1.9) | 2.3 s (2.9) |
| the restore's | 2.2 s (2.3) | 2.4 and 2.0 s | 1.7 s (1.9) | 2.1 s (2.3) |
| outside them: median | 19 ms (45) | 32 and 34 ms | 250 ms (266) | 145 ms (210) |
| p99 | **55 ms** (127) | 41 and 84 ms | **961 ms** (1,020) | 686 ms (778) |
| p99 of writes | 22 ms (41) | 14 and 38 ms | 596 ms (667) | 643 ms (700) |
| cores | 15.5 (16.1) | 10.3 (10.4) | 18.7 (19.6) | 17.8 (18.8) |
| peak memory | 6.1 GiB (6.2) | 6.1 GiB (6.3) | 11.4 GiB (11.6) | 12.7 GiB (12.7) |

In one wide run of 0.5.0, the p99 of all diffs broke the promised 2 s. Every other check held. The oracle judged only the final cut of one present wide run, whose 33,192 answers were right.
`ledger` also has bursts of twice the writes, and its clients take six more cores.

### More load

*Measured only on an earlier version.* Scale 3 had three runs, and the others one. Past its capacity a cluster refuses writes with `503`, and recovers by itself.

| scale | producers | changes a second | p99 | cores | memory |
|---|---|---|---|---|---|
| 3 | without batches | 150,000 | 73 ms (804) | 13.2 | 12.8 GiB |
| 4 | the same | 200,000 | 523 ms | 15.4 | 15.5 GiB |
| 5 | the same | 178,000 of 250,000 | 18.2 s | 14.5 | 17.6 GiB |
| 8 | two a source, which batch | 400,000 | 172 ms | 21 | 24 GiB |

### Failures

The reference workload at scale 1, without the oracle. Every other check held.

| fault | figure | measured |
|---|---|---|
| a log server of the cut log is [paused](faster-hand-over.md#what-each-change-gains) | the longest diff | 306 ms (312) |
| the busiest query evaluator is paused | the same | 301 ms (338) |
| a [relay](relays.md) is killed; is paused (one run) | the same | 42 ms; 277 ms |
| every process is [killed](in-turn-with-0.5.md), 2 s into the traffic (one run) | until diffs have caught up | 5.7 s; 0.5.0 took 10.4 s |

`bench/rolling-restart` restarts twelve hosts in turn, as processes, guided by their probes. One producer writes 200 rows a second through one program, and every diff is checked. Each row is of [nine runs](probes-and-stopping.md#handing-over).

| a host ends by | the longest write | the longest diff |
|---|---|---|
| SIGTERM, and hands over | 11 to 25 ms | 78 to 118 ms |
| SIGKILL | 9 to 39 ms | 82 to 265 ms |

*Measured only on an earlier version,* on the reference workload, with each fault aimed at the busiest node of its role. Every check held.

| fault | figure | measured |
|---|---|---|
| a program's copy is killed, paused or wiped | p99 of the worst second | at most 0.22 s (0.23) |
| a query evaluator is killed or wiped | the same | at most 0.46 s (0.47) |
| a gateway is killed | time to recover | 0.07 s (0.23) |
| a log server is killed | the longest diff or acknowledgement | 0.18 s (0.19) |
| a log server returns with an empty disk | time until it is a full replica | 3.3 s (4.2) |
| every disk but the logs' is lost | time to recover | 15 s (16) |
| both copies of one arm of a diamond stop for 240 s | p99 of the streams that do not depend on it | 54 ms (68) |
| | the most that a node downstream grew | 42 MiB (45) |

![Latency through single failures, in an earlier version](plots/failures.svg)

### Revisions

*Measured only on an earlier version.* Scale 1, with `--batch 1000`. Each change adds or removes one rule. The figures are of two runs, in the second of which the machine waited twice as long for its host's processors. No write was refused, and every check
but the oracle's was made and held.

| change | programs rebuilt | `apply` takes | p99 of all diffs meanwhile |
|---|---|---|---|
| an ordinary program | it and those downstream | 0.8 and 0.8 s | 72 and 73 ms |
| the program with the largest tenant | the same | 6.1 and 9.7 s | 135 and 167 ms |
| the shared `routing.dl`, in all regions but that one | nearly 280 of 400 | 16 and 21 s | 0.66 and 1.5 s |
| the same taken back, in all regions | 280 of 400 | 16 and 18 s | 0.56 and 1.3 s |

### Looking inside

*Measured only on an earlier version.* Scale 1 with `--batch 1000`, without the oracle, while one question after another is put to the examiner. There was one run for each kind of question, and every check held.

| question | history that is kept | how many | median | longest | p99 of all diffs |
|---|---|---|---|---|---|
| `why`, for random rows six hops deep (`bench/run --seconds 660 --why quarantine`) | from none to ten minutes | 462 | 1.1 s | **4.6 s** | 67 ms |
| of those, the first minute's | up to a minute | 74 | 0.41 s | 1.6 s | |
| of those, the eleventh minute's | the whole retention of ten minutes | 22 | **2.4 s** | 4.0 s | |
| a preview of a change to 280 programs (`bench/run --preview shared`) | up to 50 s | 3 | 17 s | 18 s | 74 ms |

An examiner reads streams and logs from the floor, so its questions take longer as history grows. The aim for `why`, 5 s with the p99 of diffs within 150 ms, is met
at the default retention, with little to spare: a longer retention or busier sources would miss it.

### From Postgres

`bench/postgres-snapshot --rows 1000000` times a feed's first copy: 743,000 rows a second (693,000). [Those runs](pipelined-writes.md#what-it-gains) were ended before every row had been compared.

*The rest was measured only on an earlier version.* `bench/postgres --scale 50` feeds a table of 5 million accounts from Postgres 15 on the same machine, under `pgbench`'s transfers. The snapshot reaches its diff in 7.2 s.
Each row is one run of 15 s.

| Postgres commits | transfers a second | from commit to diff: p50 | p99 | max |
|---|---|---|---|---|
| durably, 32 clients | 19,348 | 11 ms | 64 ms | 343 ms |
| without waiting for its disk, 48 clients | 58,047 | 3.6 s | 8.3 s | 8.4 s |

The second falls behind. Postgres decodes a slot in one process, which here passed on about 37,000 transfers a second.

## Many machines

Each host is a virtual machine with two cores, in one of three zones. The network is made of tunnels that use the hosts' own processors, so it costs far more than a real one.
Processors differ by up to a factor of two, and some hosts lose a core to their neighbours. The clients run on further machines.

The reference workload at scale 1 on **102 hosts**, with `--batch 1000`, in [single runs](pace-and-balance-on-many-hosts.md) of 30 s, without the oracle. Each of three clients judged its own third of the streams.

| | median outside storms | p99, by client | the deep storm's last diff | its restore's |
|---|---|---|---|---|
| now | 71 to 74 ms | **141, 143 and 812 ms** | 3.2 s | 4.4 s |
| now, with another seed | 85 to 89 ms | **238 to 248 ms** | 2.9 s | 4.8 s |
| the path and layout of 0.5.0, with the first seed | 91 to 93 ms | 146 to 147 ms | 3.7 s | 5.0 s |

The client with 812 ms probably counted the storm as calm, but that could not be checked. The build just before, which slowed its cuts and spread its programs,
had a worse p99 and faster storms [on other such machines](small-hosts-again.md). There the log servers' hosts were the busiest, at up to 1.3 cores.

### More hosts, more load, and faults

*Measured only on earlier versions,* in [single runs](scaling-runs.md), some without the oracle or [without encryption](many-machines.md).

| hosts | cores of most hosts | workload | p99 outside storms | the storm's last diff |
|---|---|---|---|---|
| 6 | 2 | scale 1, one batching producer a source | 588 ms; a second run fell behind | |
| 15 | 2 | scale 2 | 976 ms | |
| 30 | 2 | scale 4 | 692 ms | |
| 102 | 2 | scale 8 | 499 ms | |
| 102, with 10 ms between zones | 1 or 2 | scale 1 | 251 ms | |
| 399 | 1 | scale 1 | 418 ms | |
| 399 | 1 | scale 12 | 888 ms | |
| 102 | 2 | the wide storm | 448 ms | 4.0 s |
| 102 | 8 | the wide storm | 138 ms | 1.3 s |

Faults on about 100 hosts at scale 1, from three such runs. The latency is that of the writes that were due between the fault's start and the recovery.

| fault | median | p99 |
|---|---|---|
| a zone is cut off from everything, clients too: Cutwater's own clients | 125 ms | 690 ms |
| the same: the audit's clients, which wait out their timeouts | 167 ms | 15.2 s |
| 11 hosts lose power for 13 s, among them all replicas of ten sources | 6.9 s | 16.0 s |
| every machine loses 1% of its packets | 309 ms | 694 ms |
| the packets of the cut log's leader are 150 ms late | 65 ms | 626 ms |
| a log host is destroyed, and replaced by an empty one | 86 ms | 239 ms |
| ten hosts [join](../docs/hosts.md), and take 94 nodes within 30 s | 102 ms | 316 ms |
| two log hosts are drained, in 3.0 and 1.5 s | 113 ms | 285 ms |
| a host of 26 programs is destroyed; each has two copies again after 38 s | 140 ms | 249 ms |

## Misses

| | aim | |
|---|---|---|
| the reference on one machine | a p99 of 20 ms, on 7 cores | both are missed, and it takes more cores than 0.5.0 |
| the same on 102 hosts | 60 ms | missed, and not shown to be as good as 0.5.0 |
| `estate`: 40 million facts and 200,000 queries at scale 1 | a p99 of 100 ms at scale 5 | run only at scale 1 |
| its log servers' memory at scale 1 | 2 GiB | 3.4 GiB at the peak, in [one run](rows-on-disk.md#figures) |
| a storm on 32 cores | 1 s | missed; the deep storm's restore misses the promised 2 s too |
| `ledger` outside its storms | no slower than 0.5.0 | slower in each of three pairs |
| writes during the wide storm | a p99 of 100 ms | missed: [they wait for cores](writes-in-a-wide-storm.md) |
| a storm on hosts of two cores | the promised 2 s | missed |
| a paused node | 250 ms | missed by up to a third |
| a million answers change | 1.5 s | missed by the first of one tenant's three changes |
| 100,000 idle streams | 0.7 cores | missed |

Not measured: `estate` at scale 5, workers on several hosts, a lost zone on real hosts with this version, and any cluster of more than 402 hosts. At full load the oracle has judged only final cuts, and none of this version's on the reference workload.

These misses of earlier versions have not been measured again:

- In one run of two, a revision of `routing.dl` delayed diffs by more than the 1 s aimed at.
- A producer that sends one transaction at a time cannot carry a whole source: with one such producer for each, the p99 was 25 s.
- The full load missed 2 s while the machine's host withheld about a quarter of its processors' time.
- One run with a stopped arm, on a disk that other work shared, acknowledged no write for 10 s.
