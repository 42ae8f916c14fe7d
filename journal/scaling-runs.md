# Scaling from 102 machines to 399

Runs with `--batch 1000`, after [the changes for scaling out](scaling-out.md). **Each figure is of a single run.**

## Conditions
The hosts are virtual machines in three zones, with no delay added between them. As [before](many-machines.md#conditions), the network is tunnels that use the hosts'
own cores, processors differ by up to a factor of two, and some hosts lose much of their CPU to neighbours. Links between hosts were encrypted.
The audit's clients ran in six parts, on further machines of eight cores. Among 399 hosts an unused tunnel is slow to open, so each gateway's host sent each log host a datagram every 10 s.

## The highest scale
The reference workload with two producers a source, for 20 s, at 54e685e. The hosts had **one core**, but for the cut log's three, which had four. The first 102 were the same
machines in all runs. `--move-after 1h` kept the first layout, since 20 s are too few for the balancer. Every check held; the oracle was left out.

| hosts | log servers, gateways, shards | scale | changes a second | median | p99 | longest |
|---|---|---|---|---|---|---|
| 102 | 21, 20, 12 | **6** | 300,000 | 533 ms | 941 ms | 1.2 s |
| 102 | | 8 | 400,000 | 804 ms | 3.1 s, a miss | 3.5 s |
| 399 | 81, 79, 49 | **12** | 600,000 | 561 ms | 888 ms | 1.1 s |
| 399 | | 16 | 800,000 | 688 ms | 1.1 s | 1.2 s |

So 399 hosts carry twice what 102 do, with the same wait, and their limit was not reached. Two rows say less than they seem to:
- At scale 16 only one part of six had been judged when the machines were given up. It has a sixth of the streams, and all the logs. No higher scale was tried.
- The miss at scale 8 was in the first six seconds, and the p99 was 1 to 2 s after them. Further machines were being started meanwhile. So the limit of 102 hosts is close to 8.

| cores in use at the median host, and the most | gateways | sources' logs | programs | evaluators |
|---|---|---|---|---|
| 102 hosts, scale 8 | 0.65, 0.70 | 0.64 | 0.52, 0.82 | 0.52, 0.62 |
| 399 hosts, scale 16 | 0.60, 0.71 | 0.30 | 0.32, 0.76 | 0.43, 0.69 |

A host is full at about 0.7 to 0.8, as the rest is then withheld. The pace was at its slowest, 292 ms, from about the fifth second of each run.

**Gateways come next.** A gateway's own process used only 0.2 of a core at most, and the rest was packets. Each hears ten heartbeats a second from each of 100 evaluators, and
each evaluator hears from some 200 programs at every cut. That part does not shrink as hosts are added: four times the hosts at twice the scale left the gateways almost as busy.
The fullest had six times the median's bytes, as the audit picks a producer's gateway by the sum of its name's bytes. The busiest of the cut log's hosts used 1.75 cores, with 24,000 packets a second.

## Scale 1 on 399 hosts
The same machines with every default, and a thousand producers, for 30 s: a median of 239 ms, a **p99 of 418 ms**, and at most 589 ms. Every check held.
The oracle judged the final cut of one part in six.

- **The pace slows too readily on such hosts.** It went from 36 to 160 ms, while the median host was a third busy. With one core, a node waits for the tunnel at every packet, and that
  counts as contention. The p99 was about 220 ms in the second to fourth seconds, and 300 ms once the pace had settled. No other target was tried.
- **The balancer moved 74 nodes** 25 s in. The p99 of the next four seconds was 430 to 500 ms. Its later rounds, after the traffic, moved 22, 20, 13 and 6. The run was too short to show a gain.

## 1,000 hosts were not tried
The machines could not be had in the time that there was. From 400 hosts on the numbers of log servers, gateways and evaluators stay the same, and the run above had all but one or two of each.
What 1,000 would add is unmeasured: each program's first copy on a host of its own, so that no stream stays within a host, and 600 more supervisors that report to the cut log's three.

## The wide storm
`ledger.py --storm` at scale 1, for 20 s, on 102 hosts of two cores. The aim is every diff within 2 s: it is missed on these, and [met on larger ones](#the-wide-storm-on-larger-hosts).
Every other check held; the oracle was left out.

| build | shards | storm: median, p99 and last diff | the restore's last | the longest of all diffs | p99 outside |
|---|---|---|---|---|---|
| 56f6a11, [earlier](slow-nodes.md#on-102-hosts) | 6 | last after 6.6 s | | | |
| 0478407 | 12, the default | 0.9, 3.1, **4.0 s** | 2.2 s | 4.2 s | 448 ms |
| 0478407, with 12 log servers and 12 gateways | 24 | 1.3, 2.3, **4.2 s** | 2.4 s | 4.4 s | 366 ms |

Every host's CPU was sampled five times a second. In the second run the clients' machines were also judging an earlier record.

- **An evaluator gets one core of its host's two.** With 12 shards, the first copies' hosts were full for 2 s and more. The evaluator had 0.9 to 1.2 cores, packets about 0.55, and 0.4
  were withheld. In this network nearly every program feeds a view, so each evaluator hears from hundreds at every cut: 20,000 packets a second, storm or not.
  Six shards had twice the work each, which fits the 6.6 s.
- **More shards only move the wait.** With 24, most evaluators were done sooner. But the programs had 30 hosts and not 39, and twice the readers, and were full until nearly 2 s in.
  Then one evaluator, presumably the largest tenant's, ran on alone for 2 s at 1.2 cores. A tenant is not divided among shards. So the default stays at one shard for eight hosts.
- Neither the logs nor the gateways were short: the p99 of acknowledgements stayed under 65 ms through the storm.

## The wide storm on larger hosts
The same workload at 144990a, with every default, on 102 hosts that were sized for their roles. The 61 of programs and evaluators had eight cores, those of the gateways
and the cut log four, and the sources' log hosts two. **Every check held,** that of 2 s and the oracle's of the final cut too.

| | median | p99 | longest |
|---|---|---|---|
| the storm's diffs | 478 ms | 772 ms | **1.32 s** |
| the restore's | 359 ms | 615 ms | 829 ms |
| outside them | 85 ms | 138 ms | 265 ms |
| all | 87 ms | 593 ms | **1.36 s** |

The build is later than in the runs above, so this does not isolate the size of the hosts. Over the storm's 1.3 s the busiest evaluator used 2.9 cores, and no host used more than 3.6.
So four cores each might nearly do. That was not tried.

## Scale 8 on hosts of two cores
The reference workload with two producers a source, for 20 s, on the same 102 hosts and build: a median of 224 ms and a p99 of 408 ms. That is of four parts in six, without
the oracle; the machines were given up before the other two had been judged. The median host used 0.85 of a core as a log server, 0.82 as a gateway, and under 0.6 otherwise.
The pace slowed from 36 to 215 ms all the same, so it accounts for much of that wait.
