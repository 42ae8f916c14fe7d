# A linear roll call

**The problem.** Bugs [1058](bugs/bug-1058-a-cold-start-took-no-cut-while-producers-wrote.md) and [1059](bugs/bug-1059-a-restart-was-quadratic-in-the-sources.md). With *n* sources there are *n*/20 log servers.
Each sends the cut log's servers a few standings at a start, and each of those cost a review of all peers, a roll call of all logs against all answers, and a look at every branch of every past start.

The limit is one look at each log and each peer for each tick of the start, and each branch once on each link.

## When to review

| option | |
|---|---|
| Once a turn, for all peers | A standing may admit a link, and the frames behind it must then be read. So each peer would still force a review. |
| Once a tick, for all peers | The rules of tenures and notes rest on acting on a mate's standing before anything that follows it. |
| **At once for mates and for the cut log's servers. For another set's server, only what concerns that one** | Chosen. |

What concerns one peer is whether it is forked, what it teaches of branches, moves and writes, and whether it is admitted. Those happen when they did, by the same code. Only the roll call, the cluster's identity, and
telling the others wait for the tick. To all of those that is a message which came up to a tick later, and the rules allow any delay. So the models are unchanged.

Learning another set's branches could have waited too, which would have been simpler. But two histories of one set might then both be admitted within a tick. So they are learned at once, and only saved at the tick.

## The branches

They cannot be dropped. A folder of a history that was given up may be of any age, and only the start of the branch that it lacks shows it for what it is. So each costs as little as can be.

| what went through all branches | now |
|---|---|
| each standing, and the notice to each host | A link is sent what is new, taken or given up. |
| each host's testimony, with all its folders | It has those of the registry's set, as no check reads others. |
| the test for a fork, with all logs of each | those with a seat of the peer's set |
| each confirmed write, also in calm traffic, and each of them again at a host's heartbeat | those of its log, back to the last that its ancestry does not name |
| each turn, to see whether any had changed | a counter |

The roll call itself finds the ends of each log and the outdated folders once. Only a hello has a testimony, as no later one was read.
A message of recovery was put among those that wait, and all of those were tried again, which was quadratic in one server's logs.

## Figures

Empty sources on one host, killed and started, until a write is in a cut. The four cores were shared with compilers, so the CPU seconds say more than the waits. Each is one run.

| 2,400 sources | wait, s | CPU s of the cut log's servers | of the other 114 |
|---|---|---|---|
| before, founding | 98 | | |
| before, the first restart | 113 | 153 | 130 |
| reviews by the tick, indexes and news together: restarts 1 to 5 | 7.3; 9.9; 9.5; 11.8; 9.8 | 1.9 to 3.5 | 17 to 26 |
| and no look at all logs in a source's server, and [logs read side by side](coming-back-to-the-logs.md): restarts 1 to 10 | 7.1; 8.8; 8.4; 7.8; 8.6; 8.3; 8.2; 8.4; 7.4; 10.7 | 2.0 to 3.1; 4.3 | 14 to 17; 23 |

The tenth ran under a profiler. The test for a fork was 5% of that profile, and was indexed afterwards. The changes of the third row were not timed one by one.
One of them was a wrong turn: it made a set of all logs for each standing to a server of the cut log, which was then the largest item in the profile of all others.

What is left is flat: starting 117 processes, their handshakes, and a few syncs for each log.
