# The benchmarks on the way to 0.8.0

This was docs/benchmarks.md at f1daa300, unchanged but for its links. That page now has only the latest figure of each kind, so the comparisons with earlier builds are kept here.

The number that matters is the wait from a write to its diff, at the 99th percentile, with no wrong notification. This page has [the targets](#the-targets), the figures, and [how to repeat them](#how-to-repeat-them).

But for [the first table](#the-present-build), the figures are of builds on the way to 0.6.0, and the fixes since then [have added to the wait](cost-of-the-fixes-of-0.7.md). [The journal](README.md#records-of-runs) names each build and keeps every run, and also [the figures of earlier versions](figures-before-the-release.md).
Of three runs, a table gives the median, with the worst in brackets.

## The targets

| | aim | |
|---|---|---|
| 200 million facts, a million queries and 100,000 streams, at 25,000 changes a second | within 64 cores and 80 GiB | [met](#the-full-size) |
| memory for a fact, over all copies | 400 bytes | missed narrowly: 415 at that peak |
| p99 outside storms at that size | 100 ms | [missed](#the-full-size) |
| the same for the reference on one machine | 20 ms, on 7 cores | [both missed](#one-machine) |
| on 102 and on 399 small hosts | 60 ms | [missed](#small-hosts) on 102; not run on 399 |
| a storm's last diff on 32 cores | 1 s | [missed](#storms) by the deep and the wide storm |
| on hosts of two cores | the promised 2 s | [missed](#small-hosts) |
| diffs flow again after everything was killed | 15 s at scale 1; 60 s at scale 5 | [missed narrowly](#many-facts); [met](#the-full-size) |
| a paused leader | 250 ms | [missed](#failures) |
| a lost zone | 500 ms | [missed](#the-full-size) by the audit's clients; not timed with Cutwater's own |
| a host is down, and another restarts | writes go on | [met](resuming-by-a-note.md), unless the second one reboots |

## What is measured

The **reference workload** is a cloud security service. At scale 1 it has 60 sources, 400 programs, 200,000 machines and 30,000 queries,
and takes 50,000 changes a second in 9,400 transactions. The cluster has its defaults: fsync, three replicas of each log, and two copies of everything else.

[The audit](../tests/audit/README.md) plays the workload and checks the run. It times each diff from when the *oldest* write of its cut was due to be sent, so a
writer that falls behind counts against Cutwater. It checks the form and order of every event, and compares the final answers with those of an independent engine, the **oracle**.

The **peer** is [the same rules written by hand](../bench/peer/README.md) in differential dataflow. It is one copy in one process, stepped ten
times a second, with no log, network, queries or HTTP. It shows what the computation alone costs.

A **storm** is one small write that changes millions of derived rows, and its *restore* is the write that undoes it. The **deep** storm is in the reference workload: one deleted route retracts
2.25 million rows of one tenant, at each of three programs. The **wide** storm is in the `ledger` workload: an embargo changes 3 million rows of views, across 4,000 tenants.

## The present build

Three runs each, in turn with 0.7.0, at scale 1 on a virtual machine with 32 cores, without the oracle. In the storms, the machine's host withheld more CPU from most runs of 0.7.0.

| | now | 0.7.0 | command |
|---|---|---|---|
| [the reference](the-reference-in-turn-with-0.7.md) without storms: cores | 10.5 (10.9) | 15.3 (15.7) | `bench/cost --seconds 12 reference eight` |
| its median | 35 ms (36) | 17 ms (19) | |
| its p99 | 57 ms (114) | 32 ms (64) | |
| held to eight cores: median; p99 | 126 ms (183); 322 ms (420) | 150 ms (170); 336 ms (419) | |
| [the last diff](the-storms-in-turn-with-0.7.md) of `ledger`'s storm; of its restore | 1.7 s (2.1); 1.4 s (1.5) | 2.3 s (2.6); 2.1 s (2.2) | `bench/storms ledger freight tessellate` |
| of `freight`'s | 1.0 s (1.1); 0.9 s (1.1) | 8.3 s (8.3); 4.6 s (5.0) | |
| of the deep storm | 1.4 s (1.4); 1.8 s (1.9) | 1.5 s; 1.7 s, in one run | |

[Held to eight cores](the-pace-of-a-full-machine.md#the-result-on-eight-cores), the reference is at the edge of what it can carry, and misses its aim of 100 ms.
In two other runs, from which the host withheld CPU, the p99 was 3.9 and 5.3 s, and the audit failed.

Since [storms use idle cores](storms-on-idle-cores.md#in-turn-with-ce04d2c1), the deep one has taken 0.8 s and its restore 1.3 s, in one run. `ledger`'s took 1.6 s (1.6), and its restore 2.4 s (2.6).

## One machine

A virtual machine with 32 cores, which also runs the clients. These are [three runs](the-release-in-turn.md) each, in turn with 0.5.0, at scale 1 with `--batch 1000 --storm`, of 24 s (reference) and 16 s (`ledger`).
Every check held. The oracle judged the final answers of one present run of each workload.

| outside storms | reference | 0.5.0 | `ledger` | 0.5.0 |
|---|---|---|---|---|
| from a write to its diff: median | 14 ms (15) | 33 ms (34) | 183 ms (289) | 205 ms (217) |
| p99 | **34 ms** (59) | 49 ms (59) | **484 ms** (974) | 752 ms (789) |
| cores, over the whole run | 16.7 (16.8) | 10.5 (10.7) | 19.1 (19.2) | 18.8 (19.0) |
| peak memory | 5.8 GiB (5.8) | 6.1 GiB (6.2) | 9.9 GiB (9.9) | 12.8 GiB (13.0) |

The machine's host has other guests, which can double a p99. In the first pair it withheld about 30 CPU seconds from each build, and the present p99 was the worse one on both workloads. In the second it withheld as much only from 0.5.0.
`ledger` fills the machine: it has bursts of twice the writes, and its clients take seven more cores.

In one pair without storms or batches, the first version (120aab13) had a p99 of 669 ms on 22.7 cores, and the present one 24 ms on 15.5.
[Held to eight cores](ledger-outside-its-storms.md), the reference had a median of about 525 ms, where 0.5.0 had 360. The longest pace has since been halved, which was not timed.

### Storms

The last diff of each, in those runs.

| | deep | 0.5.0 | wide | 0.5.0 |
|---|---|---|---|---|
| the storm | **1.07 s** (1.12) | 1.66 s (1.84) | **1.71 s** (1.94) | 2.50 s (2.69) |
| its restore | 1.45 s (1.46) | 2.00 s (2.12) | 1.47 s (1.54) | 2.42 s (2.44) |
| p99 of the run's writes | 12 ms (17) | 26 ms (39) | 499 ms (597) | 688 ms (740) |

In single runs, the storm of `estate` took 0.96 s, that of `certificates` 1.0 s, and that of `metering` 0.4 s. While [the host was very busy](the-timeline-of-a-storm.md), the wide storm took 3.8 s and that of `estate` 2.6 s.

### Many facts

[`facts`](../bench/stress/README.md) grows one dimension at a time. These are [single runs](rows-on-disk.md#figures).

| | |
|---|---|
| 10 million facts at 20,000 changes a second: p99, and the longest wait | 16 ms; 78 ms |
| the same while their files are dropped from the page cache each second | 19 ms; 118 ms |
| a log replica's memory there, without the page cache: at rest, and at its peak | 0.17 GB; 0.33 GB |
| a log server's restart: young, and after 18 million changes | 1.1 s; 1.4 to 1.5 s |

The `estate` workload has 40 million facts and 200,000 queries at scale 1. These are [single runs](the-release-in-turn.md#many-facts-a-new-column-and-failures) of 30 s, in which the oracle judged tenants with a fifth of the facts.

| | |
|---|---|
| outside its storm: median; p99 | 11 ms; 43 ms |
| loading it | 44 s |
| peak memory with the storm; that of the logs | 19.0 GiB; 3.0 GiB |
| every process is killed: the longest diff | 15.3 s |

### Many sources, overload and growth

Single runs of [`bench/fleet`](../bench/README.md) on four cores of a busy machine. The journal has those [of sleep](idle-logs.md#figures), [of throttles](throttling-sources.md#figures) and [of moves](moving-logs.md#figures).

| | |
|---|---|
| 800 sources on three log servers: idle; at 500 writes a second in all | 0.65 cores; 1.9 cores, and a median of 23 ms to a diff |
| a source is offered three times what its program takes: the share of that which is used; the lag, once settled; at its peak | 98%; 1.1 s; 13 s |
| the longest write to another source meanwhile | 0.18 s |
| from 3 hosts to 12, with 12 log servers, where each host's network is the limit | 2.3 times the writes |
| 15 logs move for that: the time in all; the longest write | 4.3 s; 0.7 s |

### Many queries and streams

[`subscribers`](../bench/stress/README.md), in [runs](bursts-of-diffs.md#figures) with phases of 4 s. The first two rows are of three runs, and the others of one. No event was wrong.

| | |
|---|---|
| 100,000 queries in 10,000 streams, on one shard: p99 at 100,000 diffs a second; at 300,000 | 26 ms (30); 1.5 s (6.7) |
| on four shards, the default for 32 cores, at 300,000 | **45 ms** (48) |
| the same for one tenant, and so on one evaluator | 40 ms |
| one change to a million answers of 10,000 tenants, on one shard: the last diff, of three changes | 1.0 to 1.3 s |
| the same of one tenant | 1.3 to 2.1 s |
| a killed evaluator with those 10,000 tenants is whole again | 5.2 s |
| 100,000 idle streams on eight gateways | 1.8 cores |
| one of those gateways dies: p99 until its streams' next event | 1.6 s |

In [three other runs](sending-diffs.md#figures), one change to all of 100,000 streams had a p99 of 613 ms (659).

### A cut for each transaction

The reference workload at scale 1, in [three runs](a-cut-of-its-own.md#what-it-costs) each, in turn, of 10 s, without the oracle. With `--alone 200`, a source of 204 transactions a second is [`alone`](../docs/interface.md#a-diff-for-each-change-and-its-cause).

| | cuts a second | median | p99 | cores |
|---|---|---|---|---|
| nothing is `alone` | 223 | 15 ms (19) | 42 ms (43) | 15.0 (15.3) |
| that source is | 427 | 17 ms (17) | 34 ms (36) | 15.9 (16.1) |

In `bench/backlog`, which has one program, 5,000 such transactions wait at once. They took 5.0 s, and another source's diffs had a p99 of 4.3 ms (4.5) meanwhile.

### Failures

The reference workload at scale 1. The first four rows are of [one run](the-release-in-turn.md#many-facts-a-new-column-and-failures), whose final answers the oracle judged. Between its faults the p99 was 120 ms.

| fault | figure | measured |
|---|---|---|
| the cut log's leader is paused | the longest diff | 312 ms |
| a copy of the busiest program is killed | the same | 165 ms |
| both copies of one arm of a diamond stop for 30 s | p99 of the streams that do not depend on it | 19 ms |
| | the most that a node downstream grew | 15 MiB |
| the busiest query evaluator is [paused](faster-hand-over.md#what-each-change-gains) | the longest diff | 301 ms (338) |
| a [relay](relays.md) is killed; is paused (one run) | the same | 42 ms; 277 ms |

`bench/rolling-restart` restarts twelve hosts in turn, as processes, guided by their probes. One producer writes 200 rows a second through one program, and every diff is checked. Each row is of [nine runs](probes-and-stopping.md#handing-over).

| a host ends by | the longest write | the longest diff |
|---|---|---|
| SIGTERM, and hands over | 11 to 25 ms | 78 to 118 ms |
| SIGKILL | 9 to 39 ms | 82 to 265 ms |

`bench/fleet/life` plays stories on hosts that are network namespaces, with the default settings. Six producers each write up to ten rows a second through a diamond, and every event is checked.
These are of a development build on four cores of a busy machine. Each is [a single run](retiring-hosts.md#figures) on nine hosts, unless it says otherwise.

| story | the longest wait of a write or a diff |
|---|---|
| a log host is dead, and Cutwater restarts on another (three runs) | 0.9 to 1.0 s |
| the same on three hosts (three runs) | 1.7 s |
| a log host is dead, and another reboots 70 s later | 0.2 s |
| a log host is dead, and the others restart in turn, once their probes let them after 60 s | 0.2 s |
| a zone is dead, and a log server is killed 90 s later | 0.06 s |
| a bystander is dead, and two log hosts restart 70 s later | 1.1 s |
| all lose power for 5 s, and a bystander stays off | 37 s |
| a zone is cut off; a gateway is paused | 1.2 s; 0.4 s |
| of 30 hosts, one is lost for good every 20 s | no end, once two of one log are lost within a minute |

A minute after a zone is lost, the median wait for a diff is 26 ms, against 18 ms before.

### Revisions

In one run of `bench/run --batch 1000 --column --seconds 90`, without the oracle, adding a column from the sources to a view took 14.9 s. No write was refused, and diffs had a p99 of 560 ms meanwhile.

### Reads

`bench/reads --seconds 4 --settle 1` sends fresh [reads](../docs/reads.md) through one gateway, for one tenant with a million documents, with uneven keys and beside about 80 writes a second. It checks every answer.
These are the ranges of three runs on 32 cores. Each connection sends its next read as soon as it has an answer.

| | 16 connections: reads a second; p99 | 128 connections | target |
|---|---|---|---|
| a keyed check | 7,700 to 7,900; 4.6 to 4.7 ms | 29,300 to 34,400; 6.8 to 8.3 ms | 25,000; 5 ms |
| a permission, through nested groups and nine levels of folders | 5,400 to 6,200; 5.5 to 6.5 ms | 8,800 to 10,300; 22 to 24 ms | 8,000; 5 ms |
| any 50 of the million | 6,900 to 10,300; 3.3 to 5.7 ms | 26,200 to 33,700; 6.7 to 8.7 ms | 5 ms |
| any 50 of a long list for one user, which no write changes | 7,100 to 9,600; 3.5 to 5.0 ms | 25,000 to 33,500; 6.2 to 10.2 ms | 5 ms |

The targets' rates are reached, but not at their p99. Without reads, the p99 of another tenant's diffs was 6.0 to 8.3 ms. It was 5.9 to 9.3 ms beside 16 connections, and 7.8 to 17.2 ms beside 128, where the target is 10% more.
No answer was wrong, and none of the writer's own reads was stale. Reads at 30 million rows have not been measured.

### Real values

`bench/accounts` times [the reload of one account](../docs/interface.md#one-accounts-facts) and [rules over JSON](../docs/values.md). These are single runs on a machine with several times more work than cores, so they only compare with each other.
The reloads are of a development build, with a smaller index than the present one.

| an account of 10,000 rows | alone | beside 10,000 accounts of 500 rows |
|---|---|---|
| an unchanged reload, which makes no diff: median | 69 ms | 77 ms |
| a read of it | 33 ms | 24 ms |
| the first reload after a start; another's longest write meanwhile | 77 ms; 48 ms | 4.0 s; 99 ms |
| a log server's memory before that; after | 45 MB; 61 MB | 152 MB; 249 MB |

| `cutwater eval`, in MB for a second of CPU, with reading the file | documents of 1 kB | of 950 kB |
|---|---|---|
| three members of each | 69 | 102 |
| two nested `json_each`, with a row for about 125 bytes | 24 | 25 |

The target of 100 MB a second is met only in the best case. From a tenant's write of one document to its query's answer took 16 ms among 100 documents, and 21 ms among 100,000.

[examples/aws](../examples/aws/README.md) was run on the AWS labs of `batfish/lab-validation` at 72ca3e9e, whose JSON it read as it is. It agreed with 1,861 of the 1,870 real probes that its rules cover. Another 771 were left out, mostly those of load balancers and of a host to itself.

### From Postgres

`bench/postgres-snapshot --rows 1000000` times a feed's first copy: 743,000 rows a second (693,000). [Those runs](pipelined-writes.md#what-it-gains) were ended before every row had been compared.

### Sinks

`bench/sinks --seconds 8`, in [three runs](sinks.md#figures), with a Postgres on the same machine that syncs its commits.

| | |
|---|---|
| what a sink adds to a watch at 100 small diffs a second, p99: Postgres; HTTP | 2.7 ms (2.9); 0.8 ms (0.9) |
| a standby takes over after a kill, with a lease of 2 s | 2.0 to 2.1 s |
| one diff of 2.25 million rows into Postgres: inserts; deletes | 9.2 s (9.6); 13.1 s (13.3) |
| a plain `COPY` of those rows: into the same table; without its index | 8.6 s (8.6); 1.6 s (1.6) |

Under [the full reference load](sinks.md#under-the-reference-load), with one query for all tenants, the Postgres sink had the deep storm after 18 to 20 s, and in none of three runs of 56 s did it catch up.

### The archive

`bench/archive`, into a folder on the same machine of 32 cores. The reference is of [three runs](the-archive.md#figures) of 15 s, in turn with three without an archiver. `estate` is of one run at scale 1.

| | aim | |
|---|---|---|
| the reference: the longest lag in its traffic | 5 s | 1.0 s (1.0) |
| the archiver's cores; its memory | 0.5 | 0.02; 66 MiB (76) |
| p99 of diffs, with an archiver; without | no more | 53 ms (53); 103 ms (344), and 48 ms in its best run |
| `estate`: the longest lag in its traffic; in its first load | 5 s | 1.0 s; **67 s** |
| `estate`: `restore --archive`; until all nodes serve | 90 s | 30 s; 58 s |
| `estate`: one tenant's `ask --archive` | | 39 s |

### Workers

`bench/large` keeps 15 million pairs of routers that reach each other, on 12 [workers](../docs/sizing.md#when-to-use-workers) for each copy. Links are moved 60 times in 12 s, and a worker is killed meanwhile.
These are [three runs](workers-in-parts.md#the-result) each, in turn, with `--networks 24`. Every event was exact.

| | now | 0.5.0 |
|---|---|---|
| from a move to its diff: median | 7 ms (8) | 90 ms (98) |
| p99 | 128 ms (131) | 299 ms (452) |
| a copy's memory | 0.9 GiB (0.9) | 2.7 GiB (3.1) |
| until the copy was whole again | 1.7 s (1.9) | 4.5 s (4.5) |

In one run with 21 million pairs at each of three workers, a lost one was whole again after 6.4 s.

### The evaluator alone

[bench/engines](../bench/engines/README.md) compares the evaluator with other Datalog engines on textbook programs, and says where it is ahead and where behind.

A large step uses several threads. These are the wall times of `cutwater eval`, in [three runs](threads-within-a-program.md#what-it-gains) each, in turn.

| | one thread | on 4 cores | 16 threads |
|---|---|---|---|
| a closure of 8.9 million rows | 3.4 to 3.6 s | 2.0 to 2.2 s | 1.8 to 2.0 s |
| a closure by doubling, of a ring of 500 | 3.2 to 3.4 s | 2.0 to 2.1 s | 1.6 to 1.7 s |
| 20 networks of `bench/large`, with their totals | 3.8 to 4.4 s | 2.4 to 2.5 s | 2.2 to 2.4 s |

## Many machines

The hosts are virtual machines in three zones, about 2 ms apart when idle. Their network is made of tunnels that use the hosts' own processors, so it costs far more than a real one.
Processors differ by up to a factor of two, and some hosts lose a core to their neighbours. The clients run on further machines, and all clocks are set from one first.

### The full size

`estate` at scale 5 on 15 hosts of four cores, with `--log-servers 15 --shards 15 --gateways 15 --retention 2m`. This is [one run](where-the-time-goes.md#the-second-table) of 220 s, with its storm and two faults.
Every check held, over 19 million events. The oracle judged the final answers of 92 tenants, who own 8 million facts.

| | |
|---|---|
| outside storms and faults: median; p99 | 209 ms; **439 ms** |
| the storm's last diff; its restore's | 4.1 s; 3.9 s |
| cores; of those, outside the nodes, as for the tunnels | 42; 19 |
| peak memory | 77 GiB |
| loading the facts; registering the queries | 146 s; 61 s |
| all hosts are killed at once, and one dies for good 49 s later: the longest diff | 85 s |

Nearly all of that wait is for messages, and for a core at their readers. `bench/phases` shows that from a trace of the cuts, which `--log info,cutwater::cuts=debug` writes.

These faults were timed only with 0.6.0, in [one run](the-target-at-full-size.md#the-release):

| | |
|---|---|
| a log server, a program or an evaluator is killed or paused: the longest diff | 0.4 to 0.7 s |
| a gateway is killed; is paused for 5 s | 1.3 s; 4.7 s |
| an arm of a diamond stops for 30 s: diffs have caught up after | 4.1 s |
| a zone is cut off from the others for 15 s, though not from clients: p99; the longest diff | 6.4 s; 16 s |

### Small hosts

The reference workload at scale 1 on 102 hosts of two cores, in [three runs](small-hosts-with-one-clock.md) each, in turn, of 40 s. The oracle judged two thirds of the final answers of one present run.

| | now | 0.5.0 |
|---|---|---|
| outside storms: median | 61 ms (67) | 83 ms (92) |
| p99 | **163 ms** (183) | 147 ms (148) |
| the deep storm's last diff | 2.5 s (3.0) | 4.5 s (5.0) |
| its restore's | 4.1 s (4.8) | 6.5 s (6.9) |

`bench/packets --up='--pace 100ms'` plays a thin load on hosts that are network namespaces. In single runs, 102 hosts sent 50,700 packets a second, and 1,000 hosts sent 58,800. Idle, they sent 18,200 and 16,600.

## How to repeat them

Use a machine that does nothing else. You need Rust, Python 3.11 and `clingo` (Debian's `gringo`). Each command builds what it needs, makes
a workload from a new seed, and ends with a summary. [bench/README.md](../bench/README.md) describes the tools.

    bench/run                                           # one machine, scale 1
    bench/run --batch 1000 --producers 1                # the same, with one producer for each source
    bench/run --scale 4 --no-peer                       # more load
    bench/run --storm                                   # the deep storm
    bench/run --storm --generator ledger --batch 1000   # the wide storm
    bench/run --generator estate --batch 1000           # many facts and queries
    bench/run --batch 1000 --seconds 90 -- --revisions one,largest,shared,network   # revisions
    bench/faults --out scratch/faults                   # the failures

For many machines, `bench/cluster --help` has a command for the hosts, one for the clients' machines, and one that merges their results.
To break such a cluster meanwhile, see [the audit's guide](../tests/audit/README.md#a-cluster-that-someone-else-runs).
For workers, generate the workload with `tessellate.py --storm --workers 8`, or see `bench/large --help`.

## With a pace of 16 ms

The reference on eight cores had a median of 126 ms and a p99 of 322, and 183 and 420 in the worst of three runs. The deep storm took 0.8 s and its restore 1.3 s, in one run. `ledger` took 1.6 and 2.4 s, and 1.6 and 2.6 s at worst.
