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

## The second table
The builds are 0.8.0 and 321fb19b, which has all the changes but the waking of standbys, and still has the rewriting of documents that was later undone. These were other machines, 2 ms apart, from which 1 to 4 cores were withheld. So they do not compare with the first table.
The seeds are 9301 to 9305. The oracle judged the first run of each workload on the new build, over 33,000 answers each time. Runs are in order, and in the last pairs of the reference and of `freight` the hosts were listed in another order.

| | 0.8.0 | now |
|---|---|---|
| the reference: calm median, ms | 72, 204, 78, 78 | 127, 187, 103, 58 |
| calm p99 | 255, 505, 185, 337 | 284, 518, 205, 128 |
| the p99 of all diffs, s | 1.2, 0.9, 4.2, 4.0 | 1.2, 1.8, 1.0, 1.4 |
| storm | 2.3, 1.8, 2.2, 2.7 | 1.9, 2.1, 2.2, 1.7 |
| restore | 2.4, 2.4, 6.1, 5.2 | **3.1, 4.4**, 3.1, 3.9 |
| changes of copy in the traffic | 688, 2,053, 2,034, 1,050 | 0, 0, 0, 0 |
| elections | 1, 0, 0, 0 | 0, 0, 2, 0 |
| cores | 24.0, 19.2, 24.0, 22.4 | 26.4, 20.5, 24.9, 27.5 |
| `ledger`: calm median, ms | 314, 247 | **343, 406** |
| calm p99 | 2,900, 1,490 | 650, 1,010 |
| the p99 of all diffs, s | 4.0, 10.1 | 1.7, 2.8 |
| storm; restore | 4.5, 11.2; 5.9, 7.3 | 3.0, 5.2; 2.6, 2.1 |
| changes of copy; elections | 2,349, 1,371; 0, 5 | 0, 0; 1, **14** |
| `freight`: calm p99, ms | 110, 60 | 92, 48 |
| storm; restore, s | 2.1, 1.8; 1.7, 1.5 | 1.7, **2.2**; 1.5, **1.9** |
| changes of copy; elections | 12, 568; 3, 16 | 6, 0; 0, 0 |
| memory, GiB: the reference; `ledger`; `freight` | 6.5 to 7.0; 10.8 to 11.0; 5.7 to 5.9 | 5.8 to 5.9; 10.7 to 10.9; **6.3 to 6.8** |
| all lose power for 5 s under the reference: the longest diff, s | 22.6 | 21.9 |

After the first two pairs the reference's restore seemed to have become slower. With the hosts in another order it was 0.8.0's that was slow. That had the storm's whole chain on one host, and so depended on which. The new layout has it on two.
Both blackouts broke the check of keep-alives, as the window of the fault was not given to the audit.

The first run of each workload on the new build, in ms from when the cut was taken:

| half, 90%, the last | the reference, calm | its restore | `ledger`, calm | its storm | `freight`'s storm |
|---|---|---|---|---|---|
| programs of level 3 | 20, 31, 32 | 743 | 30, 37, 37 | 267, 379, 379 | 274, 864, 864 |
| evaluators have all views | 48, 49, 49 | 1,651 | 67, 77, 77 | 561, 672, 672 | 1,013, 1,048, 1,048 |
| clients have their diffs | 49, 69, 72 | 53, 1,772, 2,997 | 101, 156, 177 | 813, 1,282, 2,737 | 1,105, 1,434, 1,631 |

| cores: computing in nodes | sending, outside them | on disk | withheld | idle | |
|---|---|---|---|---|---|
| 14.6 | 11.9 | 0.9 | 1.3 | 18.5 | the reference |
| 17.6 | 11.5 | 0.7 | 2.2 | 15.4 | `ledger` |
| 7.2 | 8.2 | 1.7 | 3.5 | 26.6 | `freight` |

### The full size
One run each of `estate` at scale 5 on fifteen hosts, 0.8.0 first, without the oracle. Both drivers were short of CPU at times.

| | 0.8.0 | now | the aim |
|---|---|---|---|
| outside storms: median; p99, ms | 413; 1,430 | 377; 903 | a p99 of 400 |
| storm; restore, s | 4.8; 6.2 | 4.0; 5.6 | 2 |
| all hosts are killed: the longest diff, s | 73 | 65 | 25 |
| changes of copy before the traffic | 68,592 | 9,606 | 0 |
| calm: log servers have the cut, ms: half, 90%, the last | 28, 40, 57 | 20, 27, 47 | |
| evaluators have all views | 109, 133, 159 | 79, 113, 116 | |
| clients have their diffs | 151, 269, 377 | 145, 319, 435 | |
| the storm: evaluators have all views | 1,253, 1,721, 1,761 | 1,259, 1,539, 1,564 | |
| clients have their diffs | 2,202, 3,298, 4,533 | 2,027, 2,740, 3,796 | |
| cores: in nodes; sending; on disk; withheld; idle | 23.7; 19.5; 0.8; 2.8; 13.2 | 22.7; 19.4; 1.0; 1.8; 14.9 | |

### One machine of 32 cores
`bench/storms --seconds 16 --seed 9401`, three runs each in turn, without the oracle, in ms. Every check held. The hypervisor withheld 11% of the CPU from the new build's first run of the reference.

| | 0.8.0 | now |
|---|---|---|
| the reference: calm p99 | 48, 43, 40 | **386, 66**, 45 |
| storm; restore | 968, 919, 885; 1,460, 1,230, 1,260 | 1,260, 835, 897; **1,880, 1,490**, 1,290 |
| memory, MiB | 6,469, 6,439, 6,739 | 5,794, 5,831, 5,919 |
| `ledger`: calm p99 | 819, 983, 578 | **1,160**, 502, 472 |
| storm; restore | 1,780, 1,470, 1,340; 1,260, 1,070, 992 | 1,210, 1,300, 1,350; 1,480, 1,070, 1,040 |
| cores | 18.9, 18.5, 18.7 | 17.0, 18.2, 17.7 |
| `freight`: calm p99 | 38, 765, 52 | 114, 40, 44 |
| storm; restore | 960, 985, 887; 1,070, 917, 786 | 931, 896, 888; 1,060, 852, 798 |

**On one machine no wait has gained beyond the spread,** and a small loss in the reference is not ruled out. Memory and `ledger`'s cores have.

## What stands in the way
A storm's last diff still misses 2 s on such hosts, so bug 336 stays open.

- **One tenant's storm is a chain on single cores.** The reference's restore passes three programs in 1.5 to 2.1 s, and its evaluator, gateway and client then take 1.3 to 2.2 s more for one event, while 20 cores are idle. [The hops wait for whole cuts](storms-on-four-cores.md). The second half was not traced.
- **A wide storm ends with its slowest shard.** In `ledger`'s, 90% of the streams had their diffs after 1.3 s, and the last after 2.7. Five hosts were through by 2 s, and the sixth had no idle core for another second. Tenants are divided by a hash.
- **Packets** still take 8 to 12 cores of 48, and 19 of 60 at the full size. A connection for each pair of processes did not lower that, since each program is a process. With `--pace 70ms`, `ledger` took 4 cores less at the same calm wait, in one run. The pace by the cuts' way still gives it over 40 cuts a second, and the reference about 100: **no gain of that rule shows here.**
- **Writes.** Half of `ledger`'s calm wait passes before its cut is taken, and a commit takes 80 ms on the busy hosts. That was not traced further.
- **After a kill at the full size,** the logs have leaders after 9 s, half of the evaluators start after 20, and their rebuilding takes 25 to 30 cores until about 38. The rest of the 65 s passes with half of the cores idle, and was not traced.
- **A loss of power** gained nothing for the reference, whose programs are nearly all too small for images. The workload that took 76 s was not at hand.
