# From a hundred machines to a thousand

Runs with `--batch 1000`, after [the changes for scaling out](scaling-out.md). **Each figure is of a single run.**

## Conditions
The hosts are virtual machines in three zones, with no delay added between them. As [before](many-machines.md#conditions), the network is tunnels that use the hosts'
own cores, processors differ by up to a factor of two, and some hosts lose much of their CPU to neighbours. Links between hosts were encrypted.
The audit's clients ran in parts, on further machines of eight cores.

## The wide storm
`ledger.py --storm` at scale 1, for 20 s, on 102 hosts of two cores. The aim is every diff within 2 s. Every check but that held; the oracle was left out.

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

## Scale 8 on hosts of two cores
The reference workload with two producers a source, for 20 s, on the same 102 hosts and build: a median of 224 ms and a p99 of 408 ms. That is of four parts in six, without
the oracle; the machines were given up before the other two had been judged. The median host used 0.85 of a core as a log server, 0.82 as a gateway, and under 0.6 otherwise.
The pace slowed from 36 to 215 ms all the same, so it accounts for much of that wait.
