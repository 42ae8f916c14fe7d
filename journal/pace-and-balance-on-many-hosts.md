# The pace and the balancer on many hosts

## The question
On 102 hosts of two cores, f79674fd had a calm p99 of 246 to 326 ms, where d6bc2756 had 153 to 209. The pace slowed to 40 ms or more on hosts that were mostly idle, and the balancer moved 41 to 120 nodes at once.
Does the regression end if the pace judges the worst stage, not the sum of all hops, and if spare hosts draw nodes only while CPU is short?
One machine cannot say: its hosts share one run queue, and the waits in that queue are what both decide by. The regression was seen on 102 hosts, and needs over 48 in use with more to spare.

## The runs
102 hosts of two cores in three zones, three machines of clients, and the reference workload at scale 1 for 30 s, without the oracle. No other check broke, and no node moved.
Each client judged its own third. Their records were lost before they could be merged, so all three figures are given, in ms, outside the storms.

| build, in the order run | seed | median | p99 | storm's last diff | restore's |
|---|---|---|---|---|---|
| slows if the worst stage waits 0.5 of the time | 88101 | 77, 74, 70 | 164, 156, 154 | 3.5 s | 3.8 s |
| the same at 0.75 (chosen) | 88101 | 74, 72, 71 | 143, **812**, 141 | 3.2 s | 4.4 s |
| d6bc2756 | 88101 | 93, 93, 91 | 146, 147, 146 | 3.7 s | 5.0 s |
| 0.75 | 88102 | 86, 85, 89 | **240, 238, 248** | 2.9 s | 4.8 s |

- The client with 812 took the storm to have lasted 57 ms, and the others 1.6 and 3.2 s. So it probably counted the storm as calm. That could not be checked.
- The last run has no partner, and its tail is unexplained. On other machines that seed gave 209 with d6bc2756 and 326 with f79674fd.
- This is one pair, not three, and f79674fd did not run on these machines. The median is below d6bc2756's. **The p99 is not shown to be as good as that build's, and the aim of 60 ms is missed.**

## A wrong guess
Programs that wake together were thought to wait the most. In the first run the busiest hosts' programs waited 0.06 of the time, evaluators and gateways about 0.15, log servers 0.26, and **relays 0.5**.
A relay presumably loses its core to the programs that it has just woken. Its share sat at the first threshold, so the threshold became the usual 0.75, which needs no constant of its own. A cut passes its relay at every level, so that wait is the next thing to look at.

## The choice
Where over 48 hosts have nodes, the worst stage sets the pace, spare hosts draw nodes only while the pace is slowed, and such a move prefers the node's zone.
The first two were not timed apart: a slowed pace is what tells the balancer that CPU is short, so its rule does nothing without the other. The third has only a unit test.
Smaller clusters are left as they were, since none was measured. Nor was a large one that is really short of CPU.
