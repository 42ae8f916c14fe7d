# The streams between two processes share one connection

## The problem
A reader dialed a socket for each stream at each copy, and an evaluator did so for each view. So the sockets of a log server grew as sources times readers ([1055](bugs/bug-1055-log-servers-ran-out-of-open-files.md)),
an evaluator with 100 views of 60 sources dialed 18,000 ([1056](bugs/bug-1056-a-hundred-views-of-sixty-sources-never-served.md)), and each was a packet of its own at every cut.

## The options
Only the last was built. The others were given up on paper.

- **One subscription for all the streams that a reader has at a server.** One frame of progress would do for all, so a cut would cost only what it changes. But credit and failover would be shared too, and a view that lags must delay only its own tenants.
- **A subscription's number in each frame.** Every inlet of a process would share a table of links, in six roles, and each would have to tell a subscription's end from its link's.
- **All services over one connection.** The others have one link for a pair already. They differ in their keep-alives, and a write would queue behind a snapshot.
- **Channels below the links** (`runtime/src/channels.rs`). A link of a stream is a channel of the pair's *trunk*. No role changed for that, and the simulation runs the same code.

## What sharing could break
- **Bulk ahead of progress.** A reader would take a copy for silent whose frames wait behind another stream's snapshot. So messages of up to 16 KiB go first, unless their own channel has a backlog. Backlogs take turns of 64 KiB, and only while
  the trunk has less than 256 KiB unsent. What the kernel holds is still in one queue, so a reader takes up to 16 MiB of a trunk in a turn, where a link had 1.
- **A stalled stream** has no credit, and so has nothing on the trunk. A receiver never stops reading.
- **A closed trunk** closes all its channels, as the peer's end did before. Their followers turn to the next copy in one turn, with one handshake.
- **A refusal.** A trunk closes with its last channel. So a log server that refuses every reader until it is confirmed gets a new handshake each time, with its comparison of catalogs.
- **A lost packet** now delays all streams of its pair. That was not measured.

A log server flushed after each source of a cut, so that its first readers could begin. That would have been a packet for each source again, so it now flushes once.

## What it gains
60 sources, all read by each of 400 programs and by 100 views, on 32 cores that ran nothing else. The limit was 5,400 open files, and the manual asks for about 5,100. One row at a time was written to a view's relation, and read back. Three runs:

| | |
|---|---|
| from the start to the first answer | 3.4; 3.2; 2.9 s |
| open files of a log server; of an evaluator | 3,628; 857 |
| from a write to its answer: median; longest | 38; 58 ms. 37; 65. 37; 81 |
| CPU for a cut, all nodes | 222; 244; 274 ms |

`ledger` at 0.1 on twelve namespaces, with `bench/packets --up='--pace 100ms' --pairs --speed 0.7`, in turn on four cores of a busy machine:

| segments a second | before | after |
|---|---|---|
| first evaluators with first programs | 2,726; 2,957; 2,727; 2,770 | 2,188; 2,176; 2,181; 2,177 |
| the same of standbys | 1,391; 1,262; 1,288; 1,275 | 1,036; 1,075; 1,029; 1,110 |
| first programs with log servers | 1,312; 1,485; 1,250; 1,281 | 1,256; 1,281; 1,270; 1,305 |
| all packets, in the last two pairs | 18,140; 19,369 | 18,561; 16,901 |

So it saves a fifth of the packets to evaluators, which in the sum is within the noise. The guess had been more. But most pairs of that network have one stream with rows in a cut, and relays carry the bare progress already.

On one host it costs nothing that shows. `ledger` at scale 1 for 14 s on 32 cores, in turn, with every check but the oracle's:

| | before | after |
|---|---|---|
| median outside storms, ms | 154; 119; 119 | 120; 134; 144 |
| p99 there | 1,090; 604; 722 | 887; 523; 658 |
| last diff of the storm | 2,160; 1,280; 1,470 | 1,450; 1,420; 1,520 |
| of the restore | 1,400; 1,060; 1,330 | 1,930; 1,390; 965 |
| cores | 19.5; 18.4; 18.5 | 18.7; 18.4; 18.8 |

**A second pass over the readers** showed in the profile of the large network. An outlet served them as the cut came, and again at its poll. Without that, and with each reader's relations kept as bits, the log servers of 60 sources, 50 programs and 20 views
took 20.0, 13.6 and 13.6 ms for a cut, against 29.8, 23.9 and 16.9. Those were builds for debugging on a machine whose load was falling, and the last pair is the fairest.

## What is left
- **A cut costs something for each subscription, changed or not:** 2 to 3 µs from end to end, for each of the large network's 100,000. The profile is flat, over the outlet, the relay's table and the followers' timers. Only the first option would end that.
- **Changes of copy multiply with the streams.** That network logged 57,000 to 84,000 from its start to the end of a run, and when they came was not looked at. On four cores of an overloaded machine it logged two million, and a write took 3.4 s to show at the median, and up to 24 s. No node ended.
  All of this was before the slack followed crowded hosts.
- **Packets between hosts** go by the pairs of processes that have rows for each other, each with its bare acknowledgement. To save more, a host's programs would have to share a connection to each evaluator, which [puts one thread in the way of storms](relays.md).
