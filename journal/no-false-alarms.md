# No false alarms on crowded hosts

## The problem
On twelve healthy hosts of four cores, readers changed copy 1,200 to 10,000 times in 30 s of traffic, gateways moved their watches 70 to 190 times, and logs held elections.
Each change subscribes anew and wakes a standby, so it feeds the crowding that caused it. The limit is none at all.

[The slack](where-the-time-goes.md#what-was-built) should have prevented that, and had four faults. It went by the gateways' pings to the log servers, which were the idle hosts. It came two seconds late and went at once.
The log servers' judgement of one another never got it. And a storm had a second rule, of 400 ms more for programs alone.

Twelve network namespaces on four shared cores show the same, with the reference at a tenth of its rows and 440 programs: 2,921 changes of copy and 60 elections in 20 s.

## The options
| | |
|---|---|
| longer timeouts for all, always | The simplest. But a cluster with cores to spare would lose its failover of 0.12 s for nothing. Not built |
| a floor by the size of the network | A small network can fill its hosts too. Not built |
| a slack in proportion to the wait for cores | A mean wait of milliseconds says little of the longest, which is what a timeout meets. Not built |
| **all of the slack or none, for 15 s after any sign of crowding** | built |

The signs are a process's start, a turn of its own of over 20 ms, a claim on its host's cores, and the word of the cut log's leader. The first three need no message, and so are there when a storm or a large write begins.
The leader's word goes to all nodes when two hosts each have half a thread waiting for a core, or most gateways' pings are 20 ms longer than they should be. It holds no state: a node reports how long its slack lasts, and is answered if that is under 10 s.

| with slack | |
|---|---|
| a reader, and a gateway with a silent evaluator | 200 ms more of silence, and 200 more of grace |
| a log server with a silent mate | 400 ms more |
| a leader or a gateway that is late | must have been so for half of 6.4 s, and not of 0.8. The limit of 50 ms stays, so one that is slow for good is still left |
| an evaluator that is heard, and trails | keeps its watches for 2.2 s. The way back keeps its short grace |
| an unread standby whose copy answers | stays for 2 s more |

The storm's own grace is gone, and so is the type that readers and gateways shared for a lead.

## What it gains
The slack was 240 ms in these runs, and 230 in the last on real hosts. **Its gain at 200 was not measured again.**

**Twelve namespaces on four cores of a busy machine,** single runs of 20 s with a storm, without the oracle. Only the slack was in; the evaluators' and the standbys' patience came later. The first pair also had the lower priority that is described below, and the machine was busier in its first run.

| in the traffic: changes of copy; elections | 6e41f2c1 | with slack |
|---|---|---|
| the reference | 2,921; 60 | 0; 0 |
| `ledger`, four runs and three | 16, 33, 4, 6; 0 | 0, 0, 0; 0 |
| `freight` | 2; 0 | 0; 0 |

`ledger`'s waits showed no gain there: a median of 108 to 121 ms before, and 106 to 199 after.

**Twelve real hosts,** single runs of 30 s at scale 1. The second column has the slack and the evaluators' patience, and also a new placement and other work, so it isolates nothing. The placement alone had given `ledger` 10,475 changes and 186 moves of watches.

| in the traffic: changes of copy; moves of watches | 6e41f2c1 | after |
|---|---|---|
| the reference | 1,220; 72 | 4; 0 |
| `ledger` | 4,078; 100 | 324; 0 |
| `freight` | 44; 0 | 50; 0 |

In the first two, every change that was left was a standby's, which is why those now stay with a copy that answers. `ledger` had no verdict against a leader in its traffic. Its five elections there were of single logs, as when a log moves to the zone of its writers.

**The aim of none is missed on bad hosts.** In a later set, the machines' hosts withheld 11 to 14 of the 48 cores. `ledger` then had 1,106 changes, 12 moves of watches and 91 elections in its traffic, the reference 104, 0 and 20, and `freight` 6, 0 and 0.
Nearly all the changes were standbys', and most of `ledger`'s left a copy that said that it was busy. The elections came from three verdicts against a log server. Whether it had stood still or been late for long is not logged.

## The price
The longest wait of a diff in the simulation, with a write in every 5 ms:

| | without slack | with it |
|---|---|---|
| a node is killed | 121 ms | 133 |
| a node is paused | 133 | 518 |
| a zone is cut off | 169 to 236 | 568 to 727 |

`bench/faults peak` on four cores of a busy machine, with the reference at a twentieth of its rows and 384 nodes. Every check held. **The slack was 230 ms,** and was lowered to 200 for the program's figure. That was not run on real processes.

| s | 6e41f2c1, one run | with slack, two runs |
|---|---|---|
| a program is killed; an evaluator: the p99 of the worst second | 0.19; 0.13 | 0.17, 0.13; 0.18, 0.13 |
| a program is paused; an evaluator | 0.14; 0.16 | **0.69, 0.71**; 0.58, 0.60 |
| a log server is killed; paused: the longest diff | 0.32; 0.26 | 0.17, 0.15; 0.74, 0.71 |

A third run shared its cores with two suites of tests, got under one, and fell 150 s behind. Its checks held, and its times say nothing.

- Any large network under load has slack, as its programs wake together and queue. So this is the usual price there.
- With slack, a reader puts up with a copy that is always up to 250 ms late, and a gateway with an evaluator that is up to 2.2 s behind. Only [the moving of nodes](moving-nodes.md) then leaves such a host.

At first a zone's loss took over 1 s. A reader whose copy did not answer asked the others only every 270 ms, so each hop added that. It now asks as often as without slack, and goes on expecting an answer for longer. The two were changed together. With 200 ms the test holds without the first, so no test guards that one.

**With a large backlog** those bounds failed. In the simulation's cramped sizes, the half second of writes that a failover leaves is a storm. Standbys upstream of one that had just been turned to did not know that they were needed, and rested.
A standby that is read now wakes a copy that says that it is busy. That took a zone's loss there from 1,588 to 739 ms, and a paused leader from 836 to 689.

## What is left
- **The start.** Nodes come up over some seconds. A reader takes the copy that is there, and returns to its own when that is. The log's line says `why="returns"`. Waiting for the first copy would slow every restart beside a dead host.
- **The load.** On the real hosts a log server was found slow once in `ledger`'s first load, and once in `freight`'s. First copies also fell over half a second behind their standbys there, and were left a few hundred times. Neither was traced.

## Storms and throttles
An overload is four peaks of lag, the last of them over 2 s. A storm loses ground from its first second, so it had three by then. It works off few bytes, and all sources shared those: `ledger` had 9,909 answers of `503` in one run.

| | |
|---|---|
| a limit of 6 s | A mild overload would stay above the promised 2 s for long. Not taken |
| leaving alone a source that writes no more than it used to | It needs a history of rates, and a second limit for when the capacity has fallen. Not built |
| **only peaks over 2 s count** | built. A storm must lose ground for about five seconds, and an overload is found up to three reports later |

This was checked in the model of `control`'s tests, and not timed by itself. A longer storm still throttles every source that a view depends on.

## A lower priority for programs and evaluators
A storm makes dozens of threads ready at once, and a log server on that host gets one share. So programs, evaluators and examiners ran at niceness 6: "Run programs and evaluators at a lower priority than the servers", which "Take out the evaluation's lower priority" removes.

| `ledger` at 0.1 on those four cores, ms | diffs: median | the storm's last | acknowledgements: p99 |
|---|---|---|---|
| equal priorities | 129, 106, 199 | 765, 878, 1,110 | 127, 106, 148 |
| niceness 6 | 291, 278, 233, 164 | 1,470, 1,690, 2,150, 1,290 | 61, 51, 60, 66 |

Writes gained, and diffs lost more. The servers took 0.2 cores more, probably in more and smaller turns, and the clients shared those cores at the servers' priority. With equal priorities no leader was found slow in a storm, so the slack suffices.
