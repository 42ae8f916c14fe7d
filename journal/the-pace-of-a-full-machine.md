# The pace of a full machine

## The problem
Held to eight cores, the reference had become slower than 0.7.0: a p99 of 252, 409 and 341 ms, against 244, 217 and 218. It took 30 to 42 cuts a second, where 0.7.0 took 26.
At [full size](where-the-time-goes.md) cuts came every 20 to 30 ms, and took 250 to get through.

## The method
One cluster at a time on a virtual machine of 32 cores, with a client in C that replays the writes, reads all streams and **checks nothing**. Switches were changed while it ran, and each figure is of one window of 2.5 s.
The machine's host moved the same window by up to a fifth, so only neighbours compare. Waits are the median and the p99, in ms.

## The cause of the regression
A cut may wait for CPU for as long as the interval, and the interval grows by four times the rest. [The pace by the load](a-beat-and-a-pace-by-load.md) had raised that allowance from 3 ms to 16 along with the interval.
So a wait of 16 ms gave an interval of 16, where it had given 48. The allowance is the shortest interval again, and the larger of the two results counts.

## What a full machine wants

| the reference on eight cores | usual priorities | standbys at niceness 15 | and first copies at 7 |
|---|---|---|---|
| a pace of 24 ms, a beat of 4 | 184; 358 | 87; 228 | 152; 251 |
| 32 and 4 | 140; 300 | 98; 267 | 103; 176 |
| 32 and 8 | 123; 182 | 95; 179 | 92; 153 |
| 48 and 8 | 112; 169 | 104; 134 | 112; 175 |

Every 100 ms a batch wakes 400 standbys, which then need over 100 ms of CPU. A log server, which needs a third of a core, was ready to run for 97% of the time.

Six cores of a shared machine, at 60% of the traffic and a pace of 32 ms. Each variant had four windows of 1.5 s, in turn, and these are their medians.

| standby programs and their relays | cores | wait | |
|---|---|---|---|
| as they were | 5.13 | 92; 133 | |
| niceness 10 | 5.16 | 79; 109 | built, and taken out |
| `SCHED_IDLE` | 5.69 | 64; 106 | the same p99 for more CPU, and beside a busy neighbour one turn could wait for a second |
| time slices of 100 ms, which need no privilege to undo | 5.02 | 91; 136 | |
| held to two of the cores | 4.99 | 96; 156 | |

A later round on eight cores showed no order among the priorities: the machine was slower, and every variant had windows from 230 to 1,000 ms.

A thread cannot raise its priority again without a privilege. A standby that kept niceness 10 would serve at that while its first copy is down, which is when its host is fullest. So the role ran on a second thread while it was unread, and moved back with the turn in which it is read.
That is "Let the standbys of a crowded host give way while nobody reads them", which "Take out the standbys' low priority" removes. Its gain had not repeated, and a revision waits for standbys, at a cost that was not measured.

## Queues that are not for CPU
A packet's wait in a tunnel shows in no run queue. So the leader now also goes by the evaluators' lag, which their reports had already.

| signal | |
|---|---|
| the leader's own delay in committing a cut | quick, but it sees three hosts, and takes a slow disk for a queue. Not built |
| the wait of diffs, as gateways see it | exact, but it needs a new report, and replays and storms must be told apart. Not built |
| **the cuts on their way to the evaluators, at most two** | built. It needs no guess at the cause. Where that is only distance, it adds at most half to the wait, and only under load |

An evaluator that has not advanced counts as having no lag, or one paused program would slow all other views. The interval falls by only a quarter each second: once it has drained the queue, the lag says nothing of how far it may fall.

An evaluator's lag is that of its slowest stream. A review found that one overloaded program, which is held about a second behind, would so have slowed all others for good. A lag of over four of the longest intervals is therefore ignored.
**This rule has been checked in the simulation, and not timed on many hosts.**

## The result on eight cores
**No gain is shown.** `bench/cost --seconds 12 eight` was run three times, with the standbys' low priority still in. All three runs of 0.7.0 between them were ended after 300 s without a result: the audit now resumes with `replay=false`, which that version refuses.

| CPU seconds that the host withheld | median; p99 | cuts a second | changes of copy, with the start | checks |
|---|---|---|---|---|
| 200 | 3,230; 5,280 | 10 | 20,547 | **broken**; which one was not recorded, and the wait is over the promised 2 s |
| 160 | 2,720; 3,910 | 11 | 22,926 | **broken**, likewise |
| 0 | 187; 548 | 24 | 3,476 | held |

The cuts are as few as 0.7.0's were. But eight such cores are at the edge of this load, and beyond it the cluster feeds its own overload: readers probe and change copy, and standbys ran twice as often as on 24 cores. About 1.5 cores stayed idle even then, which was not explained.

## Small gains

| the reference on 24 cores | before | after |
|---|---|---|
| on one host a gateway writes its notes 50 times a second, not 500: cores | 0.29 | 0.04 |
| the standbys' relays share their programs' cores, which went out with their low priority | 0.23 | 0.12 |

## Where the cores go
By `perf`, before those two, in cores. Servers cost twice as much where cores are idle: they take more and smaller turns, and waking an idle virtual core costs its waker about 10 µs.

| | HTTP; gateways' other threads | logs; their syncs | programs; standbys | relays | evaluators; standbys | all |
|---|---|---|---|---|---|---|
| the reference on 24 cores, 62 cuts a second | 1.3; 0.7 | 2.0; 0.4 | 2.9; 1.6 | 0.8 | 0.8; 0.5 | 11.0 |
| on eight cores, 19 cuts | 0.9; 0.2 | 0.9; 0.1 | 1.6; 1.3 | 0.4 | 0.5; 0.5 | 6.4 |
| `ledger` on 24 cores, 55 cuts | 3.1; 0.8 | 2.0; 0.3 | 2.8; 1.5 | 0.7 | 3.5; 2.9 | 17.5 |

Of the first row, evaluation is 2.8 and sleeping and waking 1.6. No function has over 5% of its role's time but the kernel's wake-up and the logs' search for rows.

## `ledger`
Its p99 is probably its bursts: twice the writes, for half a second in every ten. At a pace of 24 ms and a beat of 4, calm windows had 72 to 86 ms at the median and 90 to 118 at the p99. The two windows whose writes show a burst had 254 and 412.
The calm traffic takes 15 of the 24 cores, so a burst needs more than there are. Under the audit the Python clients are short too, with 7.4 of their eight cores on average.

| one run under the audit, means in ms | due, until sent | until acknowledged | until cut | until the diff | all |
|---|---|---|---|---|---|
| all diffs | 20 | 26 | 4 | 56 | 105 |
| the slowest 1% | 91 | 95 | -20 | 171 | 337 |

## Tried, and not taken

| | gain | price |
|---|---|---|
| a beat of 4 ms with cuts in step; of 8 | 0.5; 0.8 of 10.4 cores | 4; 12 ms at the median, and a p99 over 50 |
| a turn at most each millisecond at log servers; at gateways | 0.2; 0.1 cores in those | 6; 2 ms |
| first copies on five cores, not nine; servers on five too | none that showed | 6; 14 ms |
| one HTTP thread for each gateway | 0.2 cores | `ledger` takes a whole core of HTTP at each |
| thin link-time optimisation, in ten alternating windows on six shared cores | none: 4.05 cores for 3.95 | |
| six shards, not three, for `ledger` | none | 0.3 cores |
| an evaluator keeps 32 tasks of a round on its own thread, not 128 | 4 ms of `ledger`'s median | 0.2 cores |
| huge pages for the dense parts of the evaluators' heaps | 12% of their CPU | 11% more memory. Logs, gateways and programs gained under 4% |

**Mirroring standbys** are the largest item left, with 1.3 cores of the reference. They were not built: gaps, permits, trials and revisions all count on two copies that evaluate.
