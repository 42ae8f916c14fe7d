# The wait on 102 small hosts, again

## The question
Version 0.5.0 had a p99 of 152 ms on 102 hosts, and the aim is 60 ms. Since then [the layout follows the graph](placement-by-the-graph.md), relays carry a host's streams, and cuts are taken on demand.
One machine can count the packets that this saves. It cannot show the wait on hosts of two cores in zones 2 ms apart, nor a storm there: its 32 cores are shared by all hosts, and a packet costs it little.
The aim is stated for 102 hosts, so no smaller cluster answers it.

## The method
102 virtual machines of two cores, 34 in each zone, with encrypted links and every default. The network is tunnels that use the hosts' own cores, and its round trip was 1.3 to 4.6 ms, mostly about 2, **within a zone as well**.
Processors differ by up to a factor of two, and a few hosts lost up to a core to their neighbours. Each zone had a further machine of eight cores, on which a third of the clients took 0.7 to 1.5.

d6bc2756, which has the path and layout of 0.5.0, ran in turn with f79674fd, by `bench/cluster`. The workload was the reference at scale 1 for 30 s, with a thousand producers, `--batch 1000` and the seeds 88101 to 88103.
Its storm was moved to 16.5 s, and the restore to 26.1 s. **The oracle was left out.** The old build broke the check of 2 s in each run, through its storms. Every other check held. The wide storm was not run.

The clocks were up to 12 ms from the first client's, and were set by it four times. The other two clients' drifted by up to 4 ms between settings, which is the error of a figure.

## Every run
Waits are in ms, outside the storms. The rows are in the order of the runs.

| build | seed | median | p99 | p99 of the first 12 s | nodes moved at once | cuts a second | storm's last diff | restore's | writes' p99 |
|---|---|---|---|---|---|---|---|---|---|
| old | 1 | 99 | 163 | 160 | 0 | 29 | 5.1 s | 6.5 s | 33 |
| new | 1 | 97 | 296 | 216 | 80 | 46 | 1.9 s | 2.7 s | 32 |
| new, `--pace 10ms` | 1 | 62 | 263 | 116 | 120 | 105 | 1.9 s | 3.4 s | 32 |
| old | 2 | 115 | 209 | 224 | 0 | 26 | 5.2 s | 5.3 s | 48 |
| new | 2 | 92 | 326 | 155 | 61 | 46 | 1.9 s | 2.8 s | 42 |
| old | 3 | 99 | 153 | 157 | 0 | 28 | 4.7 s | 5.8 s | 36 |
| new | 3 | 113 | 246 | 212 | 41 | 41 | 2.4 s | 2.7 s | 54 |
| new, all ten relays paused | 3 | 121 | 247 | 171 | 92 | 31 | 2.5 s | 3.4 s | 52 |

**The aim of 60 ms is missed, and the p99 of these runs is worse than before.** The storms take about half the time or less, and the restore still misses 2 s.

## Where the wait goes
Means in ms, over the three runs with defaults, from `bench/measure` on the first client's record. That knows only its own third of the writes, so the stages are approximate.

| | old | new | new, `--pace 10ms` | old, slowest 1% | new, slowest 1% |
|---|---|---|---|---|---|
| due until sent | 3 to 7 | 2 to 5 | 2 | 3 to 29 | 1 to 21 |
| until acknowledged | 12 to 23 | 11 to 19 | 11 | 15 to 52 | 8 to 34 |
| until a cut is taken | 36 to 39 | 28 to 35 | 9 | 21 to 42 | 39 to 50 |
| until the diff arrives | 36 to 45 | 44 to 56 | 44 | 96 to 124 | 190 to 274 |

- **The balancer makes most of the new tail.** About 15 s into the traffic it moved 41 to 120 nodes at once, from the hosts on which the first layout had gathered programs to spare ones, also in other zones.
  In four runs of five the p99 was then 300 to 430 ms for one to three seconds. In the fifth the moves fell into the storm. Before them the two builds cannot be told apart. So the rule that a spare host takes nodes only from one with half a core of work does not keep the layout on such hosts.
  A longer run would dilute those seconds. None was made, so the p99 of a settled cluster is unknown.
- **The pace gives back what cuts on demand gain.** It slowed from 9 ms to 40 or more, though the median host of programs used an eighth of its cores. Held at 10 ms, it took 35 ms off the median, and no host used over 1.35 cores.
- **The relays were the first suspect, wrongly.** A cut passes its relay once for each level. But with all of them paused the p99 was the same, and the median 8 ms worse.
- Even the fixed pace leaves 11 ms for a write and 44 from the cut to the client. A hop costs a millisecond or more here, wherever it goes, so keeping a chain within a zone could gain nothing.

## The busiest hosts
Cores in use of two, from the 2nd to the 15th second: the median host's over the three runs, and the most of any.

| hosts of | old | new |
|---|---|---|
| log servers (21, now 12) | 0.65 to 0.69; 0.92 | **0.89 to 0.97; 1.31** |
| gateways (20, now 9) | 0.54 to 0.58; 0.85 | 0.72 to 0.76; 0.82 |
| programs | 0.45 to 0.46; 0.63 | 0.23 to 0.25; 0.55 |
| programs and a relay | | 0.46 to 0.50; 0.88 |
| evaluators | 0.43 to 0.48; 0.74 | 0.34 to 0.36; 0.80 |

The busiest nodes on those hosts were the sources' log servers, at up to 0.46 cores. The other two thirds of their hosts' work were outside the node, presumably in the tunnels.

## What to try next
Have the balancer leave alone a host that is not short of CPU, keep a part's programs together, and move a few nodes at a time. Have the pace tell a wait behind the tunnel or a neighbour from a full host.
[A first step](pace-and-balance-on-many-hosts.md) has been taken since.
