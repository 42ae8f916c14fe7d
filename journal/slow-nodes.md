# Leaving a node that is slow

## The problem
A dead node was masked in a fifth of a second, and a slow one never. At 0eeeddd, a log server that stood still for 150 ms of every 180
gave a p99 of 10 s, and a gateway 4.7 s. On 102 hosts, one whose packets were 150 ms late gave 13 s. Most of that was producers falling behind, so
[batches](../docs/interface.md#writing) were measured first. These are single runs at scale 1 on one machine, with `--batch 1000` and without the oracle.

| p50 and p99 of all diffs meanwhile, in ms | batches alone (2e46aa9) | and leaving slow nodes |
|---|---|---|
| no fault | 27, 44 | 27, 44 |
| `slow-log`, 16 s | 184, 449 | 28, **160** |
| `slow-gateway`, 16 s | 164, 337 | 27, **186** |
| `pause-log`, 4 s, of the cut log's leader | 31, 1,390 | 29, **764** |

The second column is of the first form of shedding, which is described below. `slow-log` takes the busiest server, which was not the cut log's first replica in either run.
So batches had ended the collapse. What was left was that every diff paid for the slow node for as long as it was slow, and that a paused leader kept its lease.

## One test, and one way to damp it
Every judge pings ten times a second, and a peer is slow if it was over 50 ms late at four of the last eight ticks. A count of late ticks, unlike an
average, is not tipped by one long pause, and silence is just its extreme case. Whoever was slow is avoided for a while, and for twice as long after each relapse.

## Leaders
| option | why not |
|---|---|
| the leader judges itself, and hands over | one that stands still sees prompt answers whenever it runs; and a paused one hands nothing over |
| a follower asks the leader for a transfer | two slow crossings with no proposals, and again no use against a pause |
| a follower campaigns by force | if its log is the shorter, it deposes the leader and loses, and the log waits for a whole timeout |
| a shorter lease | mends only the pause, and one bad link would do for an election |
| **both followers agree, and then ignore the leader** | chosen; the only one that was built |

Ignoring is only the loss of messages, so Raft's safety is untouched, and the election is the one that already follows a death.

## Readers
Readers did leave a slow copy, at its first gap. The fault was the way back: any answer that showed the copy to have *had* the cuts brought them straight back.
Now the answer must also come in time. My first test for that was whether it was stale, and a copy that stands still passed it, as it answers with what it
has on waking: the reader went back every 13 s. A copy that falls behind with no gap at all is left after three late rounds of asking.

## Gateways
A gateway times its pings to the cut log's replicas from when they were due, which shows both late packets and its own standing still. The answers list the
gateways that are well, which also replaced the tour's polling of the whole status. A slow one ends its streams and redirects its producers, a quarter at a tick.

**The first form flapped.** It shed if half of the others were not slow at that moment. On six hosts of two cores, all near their limit, the three
gateways shed twelve times in a run: 29,123 streams resumed, against 2,343 before, and the p99 was 3.6 s against 2.6 s. On a busy machine every gateway is
slow now and then. So now most of the others must have been prompt for 6 s. The next run on those hosts had 2,407 resumes, but it also had a pace that adapts, so it does not isolate this change.

## Clients
A timeout cannot serve: a write may wait 30 s for what it follows, and a stream may be quiet for 4 s. Hedging each request would double the writes just when
a log is slow. Faster heartbeats on streams would show silence but not lateness, and do nothing for writes. So a client checks `/readyz` on the side while it waits, and on a late answer races
two gateways of each zone. A dead zone then costs one check, however many gateways it has. The price is a second connection and four small requests a second for each waiting client.

## On 102 hosts
One run of 100 s at 56f6a11, scale 1, `--batch 1000`, in three zones with no delay added between them, and otherwise [as before](many-machines.md#conditions). Every check
held, the oracle's of the final cut too. Batches alone were not measured here. Beside the audit's clients ran 12 producers and 12 watches of each of Cutwater's own, each pair on
a source of its own at 20 transactions a second, and each told of one gateway only.

| for 15 s | p50, p99 and longest of the audit's diffs | p99 and longest, Python | Rust |
|---|---|---|---|
| no fault | 66, 125, 202 ms | 106, 181 | 83, 177 |
| a source's log host is 150 ms late | 69, **185**, 469 | 156, 544 | 154, 210 |
| the cut log's leader is | 65, **626**, 665 | 476, 626 | 477, 627 |
| a gateway is | 65, **489**, 712 | 129, 493 | 118, 418 |
| the zone of the cut log's leader is cut off, from clients too | 167 ms, 15.2 s, 16.9 s | 687, **946** | 690, **841** |
| the same, from 3 s in | | 208, 285 | 190, 284 |

The traffic ended 11 s into the last fault. Each late host was left half a second in, once, and its leaders returned 3.5 s after it had healed. The audit's
clients choose gateways at random and wait for timeouts, so the last row but one shows what the health check is worth.

**A miss.** On the same hosts `ledger.py --storm` had its last diff after 6.6 s, against an aim of 2 s, and a p99 of 192 to 228 ms outside the storm, by part. It ran without the oracle.
No leader or gateway was left as slow in it. I suspect the six shards, each on a host of two cores. A run with 24 was lost, as its clients were ready 22 s late.

## Few hosts
Hosts of two cores at scale 1, with one producer a source and `--batch 1000`, for 40 s, without the oracle. The clients had a machine of their own.

| hosts | build | p50 | p99 | longest |
|---|---|---|---|---|
| 6 | 2e46aa9, with a fixed pace | 847 ms | 2.6 s | 3.2 s |
| 6 | the first form of shedding, with a fixed pace | 1.2 s | 3.6 s | 5.1 s |
| 6 | 56f6a11 | 296 ms | 588 ms | 988 ms |

The limit is packets. In the last run the pace was at its slowest, 146 ms. Of the 1.1 to 1.5 cores that a host used, about 0.7 went to the tunnels, and 0.3 to programs.

**That did not repeat on other machines,** most of which lost 0.2 to 0.4 of a core to neighbours, where the first had mostly lost 0.1 or less. The build was the same, and these ran side by side.

| hosts | producers | p99 |
|---|---|---|
| 6 | one a source | a miss: the 40 s of traffic took about 44. I gave the machines up before the figures were out |
| 6 | a thousand, as generated | 17 s |
| 5 | one a source | 32 s |
| 4 | one a source | 44 s |
| 3 | one a source | the load took two minutes, and the traffic never began |

Every run that was judged held its other checks. Gateways still shed there, 5 times on six hosts and 8 on five, counting the start. So six hosts are the very edge.

## Found on the way
The pings changed the timing of a simulated restore, and its test failed. A trusted disk skips to a new generation of terms, and a replica that heard of that
with no leader took the skipped terms for failed elections. It then waited eight times as long to stand.

## A rush is no slowness
With 200,000 streams on full cores, one gateway's death broke 12,500 of them, and the others then shed 22,400 more. "Prompt for 6 s" describes the time before the rush,
so the first gateways to be slow each took the others for idle.

| option | why not |
|---|---|
| no shedding after a gateway has left the list of the healthy | the three replicas' lists differ, a paused gateway's readers come seconds later, and a restarted proxy makes a rush without any death |
| none after a fixed share of new streams | steady coming and going would turn shedding off for good |
| **none for 5 s after four times the usual rate of new streams, and 32 more** | chosen. It needs no message, and a gateway that stays slow still sheds |
