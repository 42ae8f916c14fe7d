# Bare progress goes through a relay, and rows do not

## The problem
A cut cost a message on every link and woke all 400 programs of the reference network, whatever it held. So cuts were 18 ms apart, which was half of a diff's wait.
At a pace of 4 ms, rows reach only 132 of the programs. On 102 hosts, 95% of the frames from programs to evaluators were empty.

## The options
- **A relay that carries the streams,** with one link between two hosts. It sends the fewest packets. But snapshots and storms would pass through one thread, it needs credit and
  a backlog for each view, and a reader that leaves it changes copy. Not built.
- **A board in shared memory,** on which a program's last input answers for it. It has no further process or hop. It does nothing between hosts, and the simulation cannot run it. Not built.
- **A relay that carries only progress,** as Naiad accumulates progress apart from its data. Rows, credit and backlogs stay as they were, the relay holds one entry for a subscription,
  and without it the cluster is the one that it was. The same table gives an evaluator one message for all its views. Built.

A relay for each host was given up on paper: 102 hosts have 1,542 pairs that talk, and each would do so once for each level of the graph. With one for each connected part and copy, no relay talks to another.
That was later [reversed](where-the-time-goes.md#what-was-built), for hosts with eight programs or more.

## What it gains by itself
Scale 1 with a thousand producers, on 32 cores that ran nothing else. Single runs of 7 s from one binary, with every check but the oracle's.

| pace | relays | median | p99 | cores: programs, evaluators, relays | all |
|---|---|---|---|---|---|
| 18 ms, rests of 1 ms | none | 33.0 ms | 44.7 ms | 3.4, 1.1, 0 | 8.1 |
| | five for each copy | 33.9 | 43.8 | 3.5, 1.1, 0.8 | 8.7 |
| 4.6 ms, rests of 0.25 ms | none | 14.0 | 26.7 | 7.7, 2.0, 0 | 15.1 |
| | five | 13.7 | 78 (one stall of the cuts) | 5.4, 1.7, 1.5 | 13.9 |
| | five, and no program pinned | 13.8 | 25.6 | 5.5, 1.6, 1.5 | 13.9 |
| | one | 15.0 | 27.8 | 5.1, 1.6, 0.9 | 12.7 |

So relays gain no latency. At the fast pace they save 1.3 cores, and at the old one they cost 0.6. The guess was that all relays would take half a core. They take three times that, and half
of it is the kernel's waking of idle virtual processors. Pinning each relay with its programs to two cores saved the relays 0.4 cores, and had a p99 of 64 ms against 52 to 60 (one run against three, with a retention of 6 s). It was not taken.

At the full load, a killed relay cost nothing that showed: the longest diffs were 28 and 42 ms. A paused one cost 277 ms, where the aim was 250.

## Packets
`bench/packets --hosts 102 --up='--pace 100ms' --idle 10`, single runs. Each row adds to the one before.

| | loaded | idle |
|---|---|---|
| before | 138,000 | 70,000 |
| placement by the graph, relays, and a longest silence above the 800 ms between idle cuts | not measured | 26,000 |
| probes every 20 s while few cuts come, keep-alives of 25 s on streams, unused links to relays closed, reports with every second idle cut | 66,000 | 16,700 |

The aims were 40,000 and 10,000. What is left when idle is mostly reports to three replicas, the relays' notices and the evaluators' heartbeats, each with its bare acknowledgement. Nothing merges those by host.

## Idle
The guess was that probes made most of an idle machine's 0.66 cores. Without them it still took 0.61, and each program woke eight times a second: a wait for named links ended after 150 ms, and began again.
Now a process that has slept that long waits for anything, without a timeout. That took the context switches from 8,100 a second to 2,200, and the cores to 0.35, where the aim is 0.2.
Both are single runs of `bench/packets --hosts 1 --idle 20` on a busy machine, the second with a debug build.

## What failed, and what is weak
- **The first version gave wrong answers,** in two of the simulation's 60 seeds with revisions. A block may end with the first rows of a cut, and then progress for the cut before. The publisher took that progress
  to cover all rows sent, left the end of the cut to the relay, and the relay answered for a program that had rows. Now progress counts as `sent` only once it has reached the last rows.
- **A relay on a busy host is passed once for each level of the graph.** Readers leave it only if it is 60 ms late. In one run on 102 real hosts, two of which lost a core to their neighbours and one of those had a relay,
  the p99 was 296 ms against 163 before. [Further runs](small-hosts-again.md) had the same p99 with the relays paused.
- **A program without rows must still be woken** every 30 ms, or it could not tell a quiet input from a dead one. So under light traffic with fast cuts most of the saving is lost.

## A prompt relay that counted as late

At ten cuts a second, programs often never took up a relay that had just started: the test on real processes failed in 19 of 24 runs side by side. A program slept until its publisher spoke, so it read the relay's word
only at the next cut, a tenth of a second later, and put that down to the relay. Faster cuts hid it. A reader now does not sleep through its relay while it is timing it. The price is more wake-ups while a relay is down.
