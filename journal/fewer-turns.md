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

## What went wrong
- **The first sleep made failover 15 ms slower.** The notice of a stall carried the last progress, and the reader counted silence from then. It now counts from the stall.
  In `a_node_that_sleeps_leaves_a_paused_input_as_soon_as_one_that_does_not`, the mean of 20 runs is 131 ms without sleep, 146 with the first version, and 125 now.
- **Reports through shared memory,** without waking the log servers, were in a78bec76 and went again before they were timed. A channel's handles go with the first byte that the server sends, and a follower of the cut log
  sends none. So it kept a file open for each node, beyond what `up` asks for: 2,161 with 200 programs, for 1,749. The reports to it still took the socket. It needs a greeting in the handshake first.
- **A sleep without end** was dropped on paper. A sleeper's stream stands still, so its answers to probes and its reports grow old, and a reader would never return to it. For the same reason standbys do not sleep through a batch.
- **Link-time optimisation** of the whole binary had not finished after seven minutes on 32 cores, and was not timed.

## The limit
Nothing sleeps while cuts are 30 ms or more apart. A program is then woken for each, as before.
