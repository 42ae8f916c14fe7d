# Where the time goes on twelve hosts

## The question
On twelve hosts of four cores, with the defaults, in which phase does a diff of the reference, `ledger` and `freight` wait, in calm traffic and in a storm?
And which placement of gateways, evaluators and programs lets a storm use the cores that are idle? One machine cannot say: its hosts share all cores, so that placement means nothing there, and they have no network.

## The method
`bench/cluster` with the defaults, on twelve virtual machines of four cores in three zones, about 3 ms apart, with three machines of clients. Each workload has scale 1, 30 s of traffic and its storm, with the seeds 9201 to 9203.
Every check but the oracle's was made, and only that of 2 s ever failed. The network is made of tunnels on the hosts' own cores. Some hosts are half as fast as others, and their hypervisors withheld from 2 to 10 of the 48 cores, which moves every wait.
Each figure is **one run.**

## The limit
| | how it is counted | least |
|---|---|---|
| a write's way to its diff | 13 messages between machines at 1.5 ms, four syncs and eight turns at 0.5 ms | **26 ms** |
| `ledger`'s storm | what first copies computed beyond their calm rate, about 25 CPU seconds, on the 16 cores that calm traffic leaves idle | **1.6 s** |
| `freight`'s | about 10 CPU seconds, on 27 idle cores. Its largest tenant needs 2 of them on one host | **0.6 s** |
| the reference's restore | about 6 CPU seconds in three programs, each on the three idle cores of a host of its own, with the hops side by side | **0.8 s** |

Those count the work as it was. So `ledger` cannot keep the promise on such hosts unless its work shrinks, the calm work above all.

## The first table
The build is 6e41f2c1, which is 0.8.0 with the first fixes.

| | the reference | `ledger` | `freight` |
|---|---|---|---|
| outside storms: median; p99, ms | 294; 623 | 439; 3,330 | 120; 233 |
| the storm's last diff; its restore's, s | **4.3; 6.8** | **8.8; 11.5** | **2.5; 2.5** |
| a write's acknowledgement: median; p99, ms | 38; 136 | 110; 2,550 | 48; 200 |
| cuts a second | 11 | 32 | 130 |
| changes of copy; elections, in the traffic | 1,220; 0 | 4,078; 4 | 44; 5 |
| cores computing: logs, gateways, programs, evaluators | 2.4, 1.8, 4.5, 1.5 | 2.4, 2.6, 5.6, 6.1 | 1.7, 1.4, 1.9, 1.1 |
| sending, outside the nodes | 6.9 | 9.1 | 6.2 |
| on disk; withheld; idle | 1.6; 8.2; 20.8 | 1.2; 6.2; 14.1 | 1.5; 9.0; 25.0 |
| nodes that waited for a core, on average | 34 | 60 | 5 |

When half of the machines had finished, 90% and the last, in ms from when the cut was taken. With six machines or fewer, 90% is the last. The clocks had drifted by up to some tens of ms.

| | the reference, 8 calm cuts | its storm | `ledger`'s storm | `freight`'s storm |
|---|---|---|---|---|
| sources have published it | 27, 35 | 25, 28 | | |
| programs of level 2 | 43, 123 | 41, 109 | 197, 197 | 68, 975 |
| level 3 | 45, 134 | 42, 1,619 | 521, 1,271 | 170, 1,245 |
| the last level | 62, 154 | 89, 2,805 | 2,011, 2,249 | 1,230, 1,432 |
| evaluators have all views | 156, 176 | 2,812, 2,823 | 2,264, 2,333 | 1,439, 1,460 |
| clients have their diffs, by streams | 157, 215, 230 | 150, 2,848, 4,104 | 4,599, 5,210, 8,412 | 1,762, 2,283, 2,474 |

**Why the last were last.**
- *More work.* Six hosts had all programs and evaluators, and first copies were not spread even over those. One had 99 of the reference's, with the storm's whole chain, and was last in 88% of the calm cuts. Two had 121 of `freight`'s 150.
- *A slower machine.* That same host lost two of its four cores to its neighbours.
- *A full thread.* Each of `ledger`'s three evaluators used a whole core in calm traffic, nearly all on one thread. So it needed many seconds to catch up after a storm.
- *Waiting.* Programs' own turns took 3 ms of a calm cut's way. The rest was spent in queues for packets and for cores, which cuts that came far too often, and false alarms, kept full.

So the work went to [where nodes are](placing-for-storms.md), to how often they talk, and to what an evaluator does for each cut.

## The second question
What have the changes gained in turn with 0.8.0, on the same twelve hosts, and after a real loss of power? And at [the full size](where-the-time-goes.md), on fifteen, with a kill of all hosts?
