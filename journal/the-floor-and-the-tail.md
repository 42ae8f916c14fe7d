# The floor and the tail

## The problem
On the reference workload, a rising floor doubled the p99 outside storms: 52 to 60 ms with a retention of 6 s, and about 30 while the floor stood still. The aim is 20.

A profile of a fifth of the workload had `perf` record each entry into `epoll_wait` beside its samples, which divides them into turns. A log server's longest took 17 ms of CPU.
In its turns of over 1.6 ms, 15% went to opening files and 5% to listing its folder. An ext4 without a journal passes over every inode that was lately freed, so making a file gets dearer as more are removed.
Reading the code showed the rest: **the floor came to everybody in one cut, and everybody acted on it within that cut.**

## What was changed
1. **The floor travels through the relays,** in the watermark. It used to go on every link, and so woke all programs, level after level.
2. **A stream writes nothing when the floor rises.** Its tail is written, and its segment closed, at its next turn at housekeeping.
3. **A crowded host's small streams spread their turns** over up to 24 s, and the job lists the folder.
4. **A job unpins only its own thread.** Each compaction had let its program roam for two seconds.
5. **A log server begins one piece of housekeeping at each tick,** and not the next as soon as one has ended. Its checkpoints are 50 ms apart for each log, and out of step with its peers'.
6. **The controller's file is written by a job,** and it no longer visits all programs at each turn, or all nodes for each cut.
7. **Standbys' batches are sent over several turns.**
8. **Shared memory works both ways** on the links of relays, replication and writes, and takes several messages.

## The runs
Scale 1 with a thousand producers and a retention of 6 s, on virtual machines of 32 cores that ran nothing else. Every check held, without the oracle. Times are in ms.
*Withheld* is the CPU seconds for which the machine waited for its host, over the runs that share the figure. It varies a lot, and moves the p99 more than most changes do.

First single runs of 12 s. The new build had 1, 2, 4, 5, 7 and 8, and in place of 3 a fixed rest of 10 s between a small stream's compactions.

| | median | p99 | p99 of writes | cores | withheld |
|---|---|---|---|---|---|
| 3bf7f07c | 17.7; 31.2 | 56.8; 100 | 17.6; 32.3 | 15.8; 14.9 | 3; 35 |
| the same while the floor stands still | 14.7 | 26.1 | 8.9 | 14.2 | 1 |
| the new build | 15.8 | 45.1 | 10.6 | 15.5 | 15 in three |
| and each program on one fixed core | 19.5 | 46.6 | 14.1 | 15.6 | |
| and proposals at most every 0.5 ms | 16.5 | 39.9 | 10.7 | 15.7 | |
| the new build while the floor stands still | 16.6 | 34.3 | 10.9 | 15.0 | 31 in three |
| programs at niceness 5, and standbys at 10 | 17.4 | 90.3 | 16.1 | 15.6 | |
| no program pinned | 16.3 | 38.8 | 12.5 | 15.2 | |
| without 5 | 16.6 | 54.7 | 14.9 | 15.9 | 8 in four |
| without 7 | 15.6 | 41.9 | 10.4 | 15.5 | |
| without the way back of 8 | 15.5 | 44.6 | 10.0 | 15.9 | |
| six log servers | 16.4 | 38.1 | 11.3 | 16.2 | |

By itself, 5 gains about 10 ms and 0.4 cores, and 8 about 0.3 cores. **7 gained nothing that these runs can show.** It stays as a bound on a turn, at five lines. 1, 2 and 4 were not timed apart.

Then runs of 20 s, with 3 and 6, and [kept links](kept-links.md). Those three were not timed apart either.

| | median | p99 | longest | cores | withheld |
|---|---|---|---|---|---|
| the new build | 14.5; 15.1; 14.4 | **29.3; 27.2; 25.3** | 93; 48; 50 | 14.9; 14.8; 14.8 | 1; 2; 1 |
| no program pinned | 15.0; 21.4 | 40.7; 53.5 | 73; 73 | 15.1; 15.5 | 22 with the next; 51 |
| and busy roles poll for 100 µs before they sleep | 17.4 | 43.4 | 67 | 17.0 | |
| none pinned, while the floor stands still | 17.2 | 70.6 | 117 | 14.9 | 32 in two |
| none pinned, and one HTTP thread for each gateway | 15.4 | 28.8 | 56 | 14.9 | |

The switches of both tables are a patch in ebbc1a9d, which e88e425a removes.

## The result
`bench/run --seconds 26 --no-peer --no-oracle -- --retention 6s`, with a new seed, in the order run. The new build also has what was added meanwhile, such as causes and subscriptions.

| | median | p99 | longest | cores | withheld |
|---|---|---|---|---|---|
| 3bf7f07c | 17.3 | 68.2 | 219 | 15.6 | 4 |
| new | 15.7 | **27.6** | 57 | 15.7 | 3 |
| 3bf7f07c | 19.4 | 54.3 | 106 | 16.1 | 5 |
| new | 19.0 | **64.3** | 128 | 15.9 | 28 |
| 3bf7f07c | 32.0 | 132 | 243 | 16.9 | 29 |
| new | 24.2 | **62.6** | 114 | 17.0 | 37 |

The host became busy after the third run, so the medians of the p99s, 68 and 63, show no gain. Between runs with a like host the p99 is about halved, which rests on one quiet run here and the three above.
No CPU was saved. The aims of 12 ms, 20 ms and 7 cores are all missed. And a run of 26 s barely covers one round of the compactions, so a longer one might be worse.

## Wrong guesses
- **A fixed rest between compactions** kept a thousand streams in step. They came a third as often, in bursts as bad as before.
- **Pinning looked useless** in the first table, and was about to be deleted. In the second, the host withheld several times as much whenever programs roamed. That may be their doing or chance, so pinning stays, and the polling's run proves little.
- **The log servers' loops are 80% busy,** and were taken for the bottleneck. Six servers were no faster: such a loop fills its time with smaller turns.
- **An evaluator's walk over its queries** when the floor rises was 1% of its long turns, at 3,000 queries. It is left as it was, and still grows with them.
- **One turn of 17 to 41 ms** came about 5 s into most runs. The likely cause is the kernel's table of open files: a probe's `dup2` waited 32 and 47 ms for it to double. Servers now grow it before they have threads.

## What is left
The roofline is 2 ms and 2.8 cores. Of a mean wait of 15 ms, the writer takes 1.0, the commit 3.5, the wait for a cut 2.2, and the way from there 8.5. In the slowest hundredth those are about 4, 10, 2 and 17.
On all three servers together, about two syncs a second take over 5 ms, with or without a floor. Their cause was not found.

| threads (`bench/profile`) | cores | runs a second | µs a run |
|---|---|---|---|
| first copies of programs | 4.5 | 36,000 | 125 |
| their relays | 1.1 | 13,000 | 85 |
| standbys of both | 1.9 | 8,000 | |
| log servers' loops; their other threads | 2.4; 0.7 | 5,000; 13,000 | |
| gateways' roles; their HTTP threads | 0.8; 1.7 | 12,000; 15,000 | 65; 115 |
| evaluators; their standbys | 1.1; 0.5 | 5,000 | |

Standby programs evaluate the same cuts for 1.6 cores, so about four go to waking the first copies for each. Their profile is flat: the engine has a third, the kernel a quarter, and no other function over 3%.
The aim of 7 cores therefore needs fewer wake-ups. Fewer cuts would give that, and cost the latency. So would several programs in one process, which the design rules out.

## What waiting for a turn broke

`no_node_ends_when_a_cluster_that_has_compacted_is_started_again` has a retention of a second, and began to fail. No answer was wrong, but nodes exited once after a restart.
The figures above are of a build without the two changes below, which write more at a retention of seconds.

| | runs that failed, side by side on a busy machine |
|---|---|
| every stream waits for its turn, so its files may end below the floor | 21 of 32 |
| the tail is written once the floor has passed the files, or has risen twice without a turn | 2 of 48 |
| the registry and the cut log also write each floor at once, as readers choose their first cut by it | 1 of 128 |

In the last, an evaluator chose a first cut that a program had compacted, and started again within 0.2 s. How often that happened before this work was not measured.
The guess was that a floor is written only with a block. That was wrong: no way of writing floors can end this, since an evaluator's first cut is a guess until the publishers hold it.
The simulation shows two ways, each at its first restart (`sim/src/restarts.rs`):

1. The logs publish a floor soon after the start, and a program that has just come up drops its history before the evaluator has dialed it again.
2. A log server stops a moment before a program. Its replica of the registry then names an earlier floor than the program's files reach back to.

Restarts at random moments had hit that once in 530, as the evaluator's manifest is usually above both floors.

| option | verdict |
|---|---|
| The evaluator asks the cut log's leader before it chooses | No load could begin before an election, though only a retention of seconds needs that. Not built. |
| It begins again within its process | The same loss of work without the line in the log, and the old jobs would share its files. Not built. |
| **A recovered stream drops nothing for 10 s, and its files follow the floor 2 s late** | Chosen. It serves programs that start late too. |

A reader that is later than that has fallen behind like any other, and starts again.
