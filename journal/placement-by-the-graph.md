# Placement by the graph

The reference workload had a p99 of 44 ms on one machine, 152 ms on 102 and 418 ms on 399. The load was the same, so the cost was the layout: shards, gateways and log servers were counted by the hosts,
every program got a host if there was one, and nothing kept a chain of programs within a zone.

## What was changed

- Hosts beyond 48 no longer count, for the numbers of servers or for how thinly programs are spread.
- Programs that read one another share a host up to three times the former weight, and never beyond an even share. So a network of ten large programs still has a host for each.
- Each copy of a connected part of the graph is in one zone, if that has the hosts to carry it at an even share. The parts take the zones in turn.
- Among over 48 used hosts, a spare one takes nodes only from a host that has half a core of work. Without this, the balancer would have spread everything again within minutes, as it did for any host that was nearly empty.

## What it gains by itself

These are counts from `cutwater plan`, for the reference's graph in three zones. A link is one stream between two first copies on different hosts.

| hosts | log servers, gateways, shards | links | of those, between programs in different zones | most first copies on a host |
|---|---|---|---|---|
| 6 | 3, 3, 3 | 1,005, now 900 | 218, now 0 | 71, now 80 |
| 30 | 9, 6, 3 | 1,394, now 1,311 | 216, now 0 | 45, now 57 |
| 102 | 21, 20, 12; now 12, 9, 6 | 3,224, now 1,960 | 218, now 0 | 18, now 19 |
| 1,000 | 81, 80, 50; now 12, 9, 6 | 11,375, now 1,960 | 667, now 0 | 1, now 19 |

## What it costs

- Five parts do not divide by three zones. On three hosts the busiest has 160 first copies, in place of 134.
- On 102 hosts, 87 are used, and a wide storm has six shards in place of twelve. `cutwater reshard` changes that while the cluster runs.
- A first layout knows nothing of rows, and the balancer measures only CPU. So hundreds of programs that each need much of a host's memory need `--spread`.

## Options not taken

- *Counting by the size of the network.* A network of ten programs on forty hosts probably has many tenants. The hosts are the only hint of that, so they still count, up to a limit.
- *A whole part on one host.* It would end the 260 links that are left between programs, but give a deep storm only that host's cores. Those links are an eighth of all.
- *All first copies in one zone.* It would save one hop between zones, on the way to the evaluators, and leave two thirds of a small cluster without urgent work. The first tie-break did this by accident, as it rounded the mean loads alike.
