# Fewer turns, since a turn cannot be made much thinner

## The problem
At a tenth of its traffic the reference took over a quarter of its full CPU. A program's turn without rows took 54 µs, and the aim was 25.

The profile is flat, as it [was before](forked-programs.md). `Lineage::fence_after`, which follows two pointers and compares two numbers, had 1.4% of the programs' time, and the return from `epoll_wait` 7%.
So a turn costs about what it touches for the first time. No short path would halve that: waking, the kernel, the links and the relay's notice are over half of an empty turn. The turns themselves had to go.

## What was built
- **Programs sleep.** A program without rows was woken every 30 ms, so that it could tell a quiet input from a dead one. But its relay sees all its inputs advance. While they do so at least every 30 ms, the relay now wakes
  it only every 120 ms, and at once when they stall. If the relay itself stalls, the evaluator notices as before. It unmutes its publishers, which wakes them, and they find theirs silent too.
- **A log server passes over the sources that rest,** between one tick or cut and the next. It had walked all replicas several times in each turn.
- A report is encoded once, not thrice. The process's `statm` stays open, and a lineage answers for its last branch without following a pointer.

## What each gains
Three clusters side by side on twelve cores of a crowded machine, from one binary with a switch for each change. The reference at scale 0.4 and a tenth of its speed, `--pace 16ms --gateways 2 --shards 2`, with a client that checks nothing.
One run of each, in three windows of 5 s. Other work took more of the cores in each window, and the cuts fell from 58 a second to 55 and 37.

| cores, in each window | programs' first copies | their relays | log servers' loops | all | diffs' p99, ms |
|---|---|---|---|---|---|
| neither | 0.56, 0.56, 0.66 | 0.16, 0.14, 0.12 | 0.41, 0.39, 0.30 | 2.03, 2.01, 2.00 | 82, 181, 1,537 |
| sleep, and resting sources | 0.38, 0.52, 0.68 | 0.12, 0.12, 0.12 | 0.39, 0.37, 0.31 | 1.79, 1.94, 2.02 | 99, 391, 1,071 |
| and one relay in place of four | 0.37, 0.53, 0.76 | 0.10, 0.09, 0.10 | 0.38, 0.37, 0.31 | 1.73, 1.92, 2.05 | 117, 354, 787 |

- **Sleep saves a third of the first copies' CPU while cuts flow,** and a quarter of the relays'. It saves nothing once they stall. At four times that traffic the cores were overrun, and all took 2.0 to 2.5 with or without it.
- **Resting sources save about a twentieth** of the log servers' loops, which is near the noise.
- **One relay was not taken.** It saved 0.02 to 0.04 cores of its own, but in the overrun windows the programs took 0.82 to 1.03 for 0.66 to 0.85.
- The p99 says more of the machine than of the change. Nothing was timed on a quiet one, nor at the full size.

## What went wrong
- **The first sleep made failover 15 ms slower.** The notice of a stall carried the last progress, and the reader counted silence from then. It now counts from the stall.
  In `a_node_that_sleeps_leaves_a_paused_input_as_soon_as_one_that_does_not`, the mean of 20 runs is 131 ms without sleep, 146 with the first version, and 125 now.
- **Reports through shared memory,** without waking the log servers, were in a78bec76 and went again before they were timed. A channel's handles go with the first byte that the server sends, and a follower of the cut log
  sends none. So it kept a file open for each node, beyond what `up` asks for: 2,161 with 200 programs, for 1,749. The reports to it still took the socket. It needs a greeting in the handshake first.
- **A sleep without end** was dropped on paper. A sleeper's stream stands still, so its answers to probes and its reports grow old, and a reader would never return to it. For the same reason standbys do not sleep through a batch.
- **Link-time optimisation** of the whole binary had not finished after seven minutes on 32 cores, and was not timed.

## What is left
Nothing sleeps while cuts are 30 ms or more apart. A program is then woken for each, as before.

Standbys now take two thirds as much as the first copies at light traffic, as every batch wakes them all. Longer batches would need a way to call for one at once, or failover would be slower. Mirrors, a relay on each host and followers that commit were not built.
