# Where the time goes at full size

> [Later tables](twelve-hosts.md) have 0.8.0 and its fixes, also on twelve hosts.

## The question
`estate` at scale 5 is 200 million facts, a million queries and 100,000 streams. One machine has neither the disk for it nor a network.
On 15 hosts of four cores, in which phase does a diff wait, how long is each phase's tail, and are the machines computing, sending, syncing or waiting meanwhile?

## The method
`bench/cluster` with `--log-servers 15 --shards 15 --gateways 15 --retention 2m`, six machines of clients, and 120 s of traffic with the storm. `bench/phases` adds up a trace of one cut in 16.
The hosts are virtual machines whose network is made of tunnels on their own cores. Their clocks drifted by up to 1 ms a minute, which was measured before and after, and taken out.
Every check but the oracle's was made. Each table is **one run**.

## The limit
| | how it is counted | least |
|---|---|---|
| a write's way to its diff | 13 messages between machines, at 0.8 ms on the idle network: to the gateway, two to commit, to the cut log, two to commit, to a log server, to a region's programs, an area's, the world's, an evaluator, a gateway, the client. Then four syncs and eight turns, at 0.5 ms each | **16 ms** |
| the storm | what first copies computed beyond their calm rate, 19 CPU seconds, spread over 60 cores; and the way above | **0.35 s** |

## The first table
The build is that of "Trace a sample of the cuts through the cluster", with seed 87001.

| | measured | the limit |
|---|---|---|
| outside storms: median; p99 | **537; 3,170 ms** | 16 ms |
| the storm's last diff; its restore's | **6.5; 5.6 s** | 0.35 s |
| a write's acknowledgement: median; p99 | 75; 839 ms | 4 ms |

That is worse than [0.6.0 on other such machines](the-target-at-full-size.md#the-release), which had 215 and 617 ms. The two were not run in turn.

When the machines had finished each phase, in ms from when the cut was taken. A cut's oldest write had waited 127 ms by then, and 555 at the p99.

| the median of 233 calm cuts | machines | half | 90% | the last | the last, at the p99 of cuts |
|---|---|---|---|---|---|
| the cut log has committed it | 3 | 44 | 63 | 63 | 266 |
| log servers have the cut | 15 | 46 | 63 | 79 | 244 |
| sources have published it | 15 | 52 | 78 | 97 | 2,033 |
| programs of level 1 have | 14 | 70 | 102 | 118 | 1,090 |
| level 4 | 8 | 88 | 119 | 126 | 797 |
| level 5 | 5 | 124 | 162 | 162 | 1,492 |
| level 6 | 1 | 192 | 192 | 192 | 608 |
| evaluators have all views | 15 | 214 | 253 | 282 | 2,078 |
| they have sent the diffs | 11 | 215 | 270 | 300 | 2,499 |
| clients have them, by streams | 23 | 243 | 317 | 358 | 2,244 |

| the storm | half | 90% | the last |
|---|---|---|---|
| programs of level 2 | 64 | 229 | 285 |
| level 4 | 464 | 707 | 737 |
| level 6 | 1,406 | 1,406 | 1,406 |
| clients, by 37,584 streams | 1,938 | 3,792 | 6,236 |

What the 60 cores did over the whole traffic:

| computing in nodes | sending, outside them | on disk | withheld by the machines' hosts | idle |
|---|---|---|---|---|
| 24.0: evaluators 6.9, programs 6.2, gateways 5.7, logs 4.7, relays 0.5 | **18.8** | 0.6 | 6.1 | 10.3 |

On the way to a cut's last view, the programs' and log servers' own turns took 1.2 ms of about 360. All the rest was **waiting for a message**: in a tunnel's queue, or for a core at its reader. On average 75 nodes were ready to run and had no core.
A round trip took 1.6 ms on the idle hosts, and under this load 8 ms at the median and 22 at the 90th percentile. Each host sent 33,000 packets a second:

| packets a second, of one host | |
|---|---|
| `progress` events to clients, each of which comes back as an acknowledgement | 8,000 |
| programs to evaluators and to each other; the evaluators' bare acknowledgements | 5,700; 5,000 |
| log servers | 2,000, and 3,700 at the cut log's leader |
| the one relay of the first copies, on its host | 7,000 |

**Why the last were last.**
- *A slower machine.* One host lost 1.0 to 1.5 of its four cores to its neighbours, and was last in 13 to 29% of the cuts, by phase. Another had a follower of the cut log that trailed its leader by 80 to 120 ms for 20 s, and a third of the log servers read it.
- *False alarms.* Readers changed copy 500 times a second, though nothing had failed, and gateways sent 91,000 streams to one another. Each change subscribes anew, and takes its progress directly until the relay has been trusted again.
  So an evaluator got 3,000 packets a second, where about 700 had rows by estimate. That lengthens the queues, which raises more alarms.
- *The storm's tail* is the standbys'. First copies were back at their calm rate of work after 2.3 s. Standbys rest meanwhile, and worked from 4 to 7 s, which is when the last diffs came. That some watches had moved to them is inferred from this and from the gateways' logs.

So the machines mostly waited, and for packets of their own making. What to change is how they coordinate.

## Which coordination costs what
Which of the pace, the readers' timeouts, the relay's heartbeat, the standbys' batches and the servers' turns make those packets, and what does each cost in the wait? Only these machines have such a network.

The cheaper stand-in is scale 1 at five times its speed, which has the same graph and rate of changes. Switches were changed every 14 s within one run, and the last 10 s of each were counted.
Each row is **one window of the first round.** The second round fell into the rush of new queries and a slower quarter of an hour, and had medians of 324 to 2,411 ms. A wait here counts from when a cut's oldest write was sent.

| | cuts a second | median; p99, ms | changes of copy a second | cores |
|---|---|---|---|---|
| as it was | 62 | 421; 1,740 | 480 | 40.2 |
| a pace of 30 ms | 33 | 265; 1,290 | 110 | 39.2 |
| of 50 ms | 20 | 298; 1,192 | 144 | 37.5 |
| every timeout 150 ms longer | 62 | 243; 1,016 | 15 | 38.4 |
| and the relay's heartbeat 70 ms longer | 62 | 281; 2,482 | 0 | 37.0 |
| and a pace of 30 ms | 33 | 244; 989 | 0 | 36.1 |
| and standbys' batches of 300 ms | 33 | 309; 1,098 | 0 | 34.6 |
| and a beat of 5 ms, and heads 5 ms further apart | 33 | 404; 1,275 | 3 | 35.5 |
| and rests of 2 to 3 ms in all servers | 33 | 295; 1,284 | 0 | 33.3 |
| that, with a fifth of the `progress` events | 33 | 245; 555 | 0 | 30.8 |
| that, with all of them, and standbys at nice 15 | 33 | 263; 745 | 0 | 32.8 |

The machines' hosts withheld 4 to 6 cores, more in some windows than in others, which moved the wait as much as most switches did. Only the longer timeouts and the slower pace were taken.
The guess had been that false alarms made most of the packets. They made about a third of those between nodes.

A second, traced run had the longer timeouts and a pace of 30 ms. Half of the machines had finished level 4 after 51 ms, and yet the evaluators had all views only after 215.
The way to the last view went **through the relay 2.9 times, at over 30 ms each.** A chain of programs on one host crossed to the relay and back at each level, so a slow host was waited for at each. The relay's host sent twice the packets of any other.

## What was built
- **Timeouts that follow the round trips** (`control/src/slack.rs`). Each gateway reports its longest ping. While most go on seeing over 10 ms, the cut log's leader has all nodes add six times the excess, up to 300 ms.
  The evaluators' own lag would be the more direct signal. But one slow program raises that at all of them, and its readers would then put up with it. Each reader could also learn its own timeouts, but in five places, and a sleeping program has no samples.
- **A relay on each host** with eight programs or more. [That had been given up on paper](relays.md), for its packets. It has about as many as one relay, and spreads them.
- **Log servers read the cuts at the leader.**

Three runs each, in turn on the same 15 hosts, of the stand-in with its storm: 50 s, seed 87003, every check but the oracle's. The three changes were timed together. The timeouts alone have only the window above.

| | before | after |
|---|---|---|
| outside storms: median | 428, 440, 563 ms | **206, 324, 391** |
| p99 | 1,380, 1,440, 2,470 | 1,160, 1,370, 1,230 |
| the storm's last diff | 3.3, 5.3, 3.3 s | 4.6, 3.0, 2.8 |
| its restore's | 2.8, 4.6, 4.3 | 2.6, 2.5, 3.9 |
| changes of copy | 8,753, 26,867, 26,964 | 2,417, 10,278, 8,456 |
| cores | 40.9, 40.0, 39.9 | 42.1, 38.9, 37.2 |
| cores withheld from the worst host | 1.7, 1.2, 1.9 | 0.6, 2.0, 2.0 |

In the one run without a bad host, the evaluators had all views after 62 ms, and 74 at the last. Storms show no gain beyond the spread.

## The second table
Does the full size hold its times with those changes, and what do a kill of all hosts and a dead host then cost, with nobody acting?

The build also has images, sleeping logs and [the pace by cuts in transit](the-pace-of-a-full-machine.md): it is 4d74af94, but for when a standby audits its image. Seed 87004, 220 s, on **other machines**, whose hosts withheld 3.0 cores in place of 6.1.
So the two tables do not measure a gain. Every check held, and the oracle judged 92 tenants, who own 8 million facts.

| | measured | the limit | the aim |
|---|---|---|---|
| outside storms and faults: median; p99 | **209; 439 ms** | 16 ms | a p99 of 100 |
| the storm's last diff; its restore's | **4.1; 3.9 s** | 0.35 s | 2 s |
| a write's acknowledgement: median; p99 | 39; 208 ms | 4 ms | |

A cut's oldest write had waited 74 ms when the cut was taken, and 220 at the p99.

| the median of 354 calm cuts | machines | half | 90% | the last | the last, at the p99 of cuts |
|---|---|---|---|---|---|
| the cut log has committed it | 3 | 18 | 25 | 25 | 110 |
| log servers have the cut | 15 | 19 | 25 | 33 | 90 |
| sources have published it | 15 | 20 | 32 | 42 | 131 |
| programs of level 1 have | 15 | 27 | 37 | 41 | 105 |
| level 4 | 8 | 35 | 47 | 49 | 132 |
| level 5 | 5 | 46 | 58 | 58 | 149 |
| level 6 | 1 | 66 | 66 | 66 | 171 |
| evaluators have all views | 15 | 70 | 76 | 82 | 226 |
| they have sent the diffs | 11 | 71 | 86 | 91 | 922 |
| clients have them, by streams | 20 | 80 | 99 | 111 | 317 |

| the storm | half | 90% | the last |
|---|---|---|---|
| programs of level 2 | 52 | 79 | 107 |
| level 4 | 455 | 798 | 850 |
| level 6 | 1,714 | 1,714 | 1,714 |
| clients, by 37,368 streams | 2,080 | 2,758 | 4,001 |

| before the faults: computing in nodes | sending, outside them | on disk | withheld | idle |
|---|---|---|---|---|
| 22.9: gateways 6.5, evaluators 5.9, logs 5.2, programs 4.2, relays 1.1 | **19.2** | 1.0 | 3.0 | 13.8 |

Readers changed copy 18 times a second. Turns still took only 1.5 ms of the way to the last view, and 43 nodes on average waited for a core. No host was last in over 17% of the cuts at the evaluators.

**All hosts were killed** at 151 s, and one died for good 49 s later, before the cluster had caught up. The programs went on from their images within 13 s. The evaluators started after those, and rebuilt their views on up to 25 cores.
Diffs came again after about 45 s, and **the longest took 85 s,** where the aim is 25, and 0.6.0 took 50 without the second fault. The dead host's nodes moved by themselves, and nothing was lost.

## What stands in the way
- **The network's price.** Packets take 19 of the 42 cores that are used, and that did not fall. By the counts of the first table about half are `progress` events and their acknowledgements, which the contract asks for once a second on each of 100,000 connections.
  With a fifth of them, one window took 2.5 cores less. On hosts that are two thirds busy a message takes 5 ms, and one by way of another host's relay 12.
- **Half of the wait is before the cut:** 74 ms, and 18 for its commit. A write's own commit takes 26 ms for four messages and three syncs. That was not traced further. Followers that commit would save one message in each.
- **One bad host sets the wait for all,** since each cut needs every host. In the stand-in, the median was 206 ms with no host short of more than 0.6 cores, and 324 and 391 with one short of two. Its readers can only turn to standbys, which take their cuts 100 ms at a time.
- **In the storm the hosts are not full.** In the first table's, 9 cores stayed idle. The slowest host's level 4 takes twice the median one's, levels 5 and 6 add 0.9 s with little work of their own, and the last tenth of the streams takes 1.2 s more. Neither of the last two was traced.
- **A rush of new queries** delays diffs by up to 1.8 s in the stand-in, though the views come on time. The likely cause is that a large tenant evaluates its new queries and its diffs in one queue.
- **After a restart, evaluators have no images.**

Not asked yet: 50,000 reads a second beside this, a zone's loss, a loss of power, and a run of an hour.
