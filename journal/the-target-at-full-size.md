# `estate` at scale 5

## The question
Does a cluster of at most 64 cores and 80 GiB carry 200 million facts, a million queries on 100,000 streams and 25,000 changes a second, with a p99 of 100 ms, and exactly, through its storm and through faults?

One machine cannot say. On one of 32 cores with 92 GB of disk, ce124308 refused the load of scale 3 at the logs' low watermark, with 39 GB still free.
At scale 0.1 a replica stores 61 bytes for a fact as a row, 21 as an entry, 22 in its stream and 27 in the stream's snapshot. It reserves about twice the row's size more, for a snapshot that does not compress and for deleting it.
So scale 5 needs 150 GB or more for the logs, and not the 60 that were estimated.

The machines to be had have 24 GiB of disk each. The first three log servers of a larger cluster hold no sources, so the smallest cluster with room to spare has 15 hosts, of four cores each, in three zones.

## The first run: exact, and slow
7f2135f5 with `--log-servers 15 --shards 15 --gateways 15 --retention 120s`, seed 84005, for 480 s with the storm and eleven faults, and four machines of clients. The defaults would have put every source on the same three disks.

Every check held, over 3.5 million writes and 48 million events. The oracle judged 7,335 final answers of 112 tenants, who own 5 million facts.
The load took 90 s at the slowest client, and the million queries 60 s. The hosts used 36 cores, and the nodes 88 GiB at their peak. But outside storms and faults the median was 458 ms, and the p99 1.7 s.

- **The pace had run away to 287 ms, on hosts that were 40% idle.** It summed the shares of their time that the nodes waited for CPU. A server that is woken 2,500 times a second waited a quarter of the time, though only 0.1 ms each time, and no slower pace lowers that.
  The pace now goes by the wait for each wake-up.
- **That made the balancer move 107 nodes at once,** and nine more later, as a slowed pace was its sign of a shortage. An evaluator took 3.5 GiB while it rebuilt. The sign is now a wait of 20 ms more on a cut's way. The balancer still does not weigh memory.
- **The audit was at its limit too.** Its clients stood still for up to 12 s, for full collections or for want of CPU, and each process that checked a tape parsed all queries again, until the machines had no memory. Its parts could not judge a run beyond the retention at all.

## The second run
The same with the new pace and smaller tables, for 150 s without faults or the oracle. It had six machines of clients, and a second stream for one watch in a hundred, not in ten. So the pace's gain was not measured by itself.
The pace was 9 ms when it was read, and no node had moved by then. The peak was 75 GiB. The median was 296 ms and the p99 1.2 s; in the first 45 s, about 190 and 300 ms. The storm took 5.8 s, and its restore 4.7.

## Where the milliseconds go
Not into the size. Scale 1 has the same graph, and at five times its speed it had medians of 138 to 193 ms on these hosts, where one machine has 14 at the usual speed. A pace of 30 ms made that 30 ms worse (one run each).

A build that noted when each node had each cut gave these times, in ms from the first log server that had it. The clocks had been up to 120 ms apart, and were set first.

| | median | the last of a cut, at the median |
|---|---|---|
| log servers in the zone of the cut log's leader | 0 to 2 | |
| those in the other zones, which read their own zone's replica | 5 to 12 | 20 |
| the first level of programs | 14 to 22 | 38 |
| the fourth, `triage` | 36 | 64 |
| the sixth, `totals` | 80 | 80 |
| an evaluator has a view of 50 programs | 50 | 87 |

The audit also times a cut from its oldest write, which is about the slowest of 65. Writes took 25 ms at the median and 115 at the p99.

A round trip between these machines takes 2 ms when idle, and under load 3.6 ms at the median and 12 at the 90th percentile. A diff has about 25 messages in series, and at each level waits for the slowest of 15 hosts.
So this network's roofline is about 25 ms idle, and near 150 ms at that 90th percentile. No node is the bottleneck, though the one relay that `estate` gets runs or waits 85% of the time.

Not tried:
- Log servers could read the cuts at the leader, and not in their zone. That should gain 10 ms, but makes them all fail over when it stalls.
- A relay for each area of a connected graph.
- Fewer packets. 110,000 `progress` events a second, and 7,200 transactions, leave the tunnels a third of each host's work.

## The release
A second cluster of the same size then asked it of the release: are the answers still exact through those faults, and what are the figures with the new pace, clients that keep up, and clocks that agree?

a0e9fe46, seed 84007, 440 s, six machines of clients, and a second stream for one watch in a hundred. It lacks only the fix of bug 289 and a constant for one host.
Every check held, over 3.3 million writes and 44 million events. The oracle judged 9,777 final answers of 119 tenants, with 8 million facts.

| | 7f2135f5 | a0e9fe46 |
|---|---|---|
| outside storms and faults: median; p99 | 458; 1,700 ms | 215; 617 ms |
| the storm; its restore | 7.2; 4.3 s | 4.5; 3.0 s |
| peak memory: all; logs, programs, evaluators, gateways | 88 GiB; 13, 40, 36, 5 | 77 GiB; 13, 34, 30, 5 |
| the longest diff: `log-0` paused; a log server of sources killed | 1.4; 1.0 s | 0.5; 0.4 s |
| a program paused; killed | 1.5; 0.6 | 0.7; 0.4 |
| an evaluator paused; killed | 1.3; 1.7 | 0.6; 0.4 |
| a gateway paused; killed | 6.5; 6.0, with the restore | 4.7; 1.3 |
| an arm stopped for 30 s | 32.1 | 33.5 |
| a zone cut off for 15 s | mixed with the next | 15.8 |
| all hosts killed | 117 | 50 |

These are single runs on different machines, and the first had more second streams and clients that fell behind. So they do not measure a gain. In the second, three hosts lost a core or more to neighbours at first, and the pace was then 44 ms.
The nodes were among the busiest of their roles in the second run only. The data did not fit the volume on which these machines can drop unsynced writes, so **a loss of power was not tested at this size.**
After the zone's return, some diffs took over 2 s for another 49 s, which included the rush of new queries. That was not traced.

Branch `hop-trace` has the tracing, and `pace-lead` the pace of the second run.
