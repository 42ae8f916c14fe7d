# A reader keeps its link to the copy that it leaves

## The problem
A fifth of the reference workload ran on a machine with a load of over 200, where it got half of the CPU that it needs. Its readers changed copy **31,610 times** in under two minutes.
Each closed its link, and dialed again to probe. The handshakes, and the mapping and unmapping of shared pages, took about a third of the log servers' loops. So a shortage of CPU made itself worse.

## The options
- **Longer timeouts while the reader's own timers are late,** as in Lifeguard's local health. But the fair scheduler spares the small readers: programs waited 7% of the time, and log servers 92%. Not built.
- **A longer timeout after each change.** A follower changed only about once in five seconds, so it would have to remember for minutes, and a real failure would then cost more. Not built.
- **Make a change cheap.** The reader sends `Unsubscribe`, and ignores that link's frames, but for answers to probes, until `Unsubscribed` comes. No timeout changes. Built.

It still closes the link within a large cut, and if the last `Unsubscribe` is unanswered.

## What it gains
`bench/run --scale 0.2 --seconds 20 --batch 1000` on two cores of that machine, in turn, without the oracle. Every run broke the promised 2 s, and every other check held. The builds differ in more than this.

| | connections opened in 6 s | changes of copy in the run | median | p99 |
|---|---|---|---|---|
| before | 3,503; 2,780; 2,877 | 8,569; 15,677; 8,883 | 4.0; 2.4; 0.5 s | 7.1; 9.0; 2.7 s |
| after | 897; 261; 276 | 11,476; 10,867; 7,901 | 2.6; 1.1; 0.9 s | 4.6; 3.2; 5.4 s |

Connections, which count all processes on those cores, fall to a tenth or a quarter. The machine's load halved during the runs, so the waits show nothing.
Readers still change copy far too often on such a host. Whether that is also the tail on many small hosts has not been looked at.
