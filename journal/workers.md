# A copy of a program on several machines

> **Replaced.** Workers now run delta rules, and [exchange nothing](workers-in-parts.md).

## The problem
One copy of a program had to fit one machine. The plan was to run such a program on differential dataflow, as N processes "on timely's own cluster".

## Who carries timely's messages
Options 1 and 2 were weighed on paper.

1. **Timely's own networking.** It has a thread for each direction of each plain TCP connection, waits at the start until all peers have
   come, and panics when one goes. A peer proves nothing and nothing is encrypted, while every other link between hosts is. Its queues have no
   limit. And the simulation, which runs a whole cluster in one thread from a seed, could not run it.
2. **The same, through a proxy that has the secret.** That mends the security, at two more copies of every byte, and nothing else.
3. **Taken: timely's workers, scheduling and progress tracking, over our links** (`dataflow/src/transport.rs`). A worker is stepped by its
   node's event loop, and its messages go out on links of `Service::Group`. So it proves the secret as any node does, is held back by a full link,
   and runs unchanged under `cutwater-sim --workers`.

The price is in `transport.rs`. Timely takes no allocator but its own, so the messages are taken from its queues through the hook that is meant
for spilling them to disk. A new version of timely may break that.

## The rest of the design
- **No worker is a funnel.** Each reads its own hash partition of every input from the producers, and publishes its partition of the stream.
  A reader follows the partitions that overlap its own, and chooses the copy for each by itself: both copies have the same rows in each.
- **Each has its own dictionary,** since a shared one would be a funnel too. Rows travel in packets that carry each value once.
- **A group is lost as one.** Differential dataflow has no checkpoints. The others drop their state but not their processes or streams, and all load again.
- **Copies are kept apart before workers are.** On three hosts, three workers on three would lose both copies with any host.
- **Subsumption and `cidr_contains`** are in the plan, so the dataflow has them. The random programs have both, and run on one to five workers.
- **`why` and `show`** evaluate from scratch in one examiner. It was first allowed the memory of all the workers together, which for the program below
  is 60 GiB on a host of 8. It now has that of one, and refuses beyond it.

## A program of 22 GiB
`bench/large`: the closure of 400 networks of 1,000 routers, 254 million pairs, on 12 workers. There were 24 hosts of two cores and 8 GiB, so each
host had one worker. The hosts were virtual, 2 ms apart, and joined by tunnels that use their own processors. Five links moved each second, and each
event was compared with a closure that the driver computes from bit sets.

A copy counted 21.9 GiB, and its processes held 33 GiB. No process went beyond 3.6 GiB. Delta rules take 0.8 GiB for 20 such networks, which
would be 16 GiB for 400. The load took 3 minutes 10 s, three networks at a time.

**The first run failed.** After a worker was killed its group loaded for 50 s, was lost, and began again, and did the same once more before the run was stopped. The
other copy served every diff meanwhile. A load from scratch has steps of several seconds, in which a worker does not read. `TCP_USER_TIMEOUT`, which was 3 s
on every dialed link to find dead machines, also ends a connection whose window stays shut for so long. Neither the simulation nor a run on one host has
such a timeout. Links between workers now have none: to wait out a partition is cheaper than to load again anyway.

The second run, with the same seed:

| | |
|---|---|
| from a move to its diff, over the whole run with both faults | median 484 ms, p99 964 ms, longest 1,327 ms |
| a worker of the first copy is killed | its group had loaded again after about 95 s |
| then a host of the second copy is destroyed | the group that had loaded again served the last 30 s alone |
| events that equalled the closure | all 1,675 |

On one busy machine with 20 networks, a move took 22 ms without workers and 55 to 200 ms with three. A cut costs rounds of messages for each round of a loop.

## The deep storm on the same hosts
The reference workload at scale 1 with `--batch 1000`, 40 s, one run each with one seed, and every check of the audit but the oracle's. With workers,
the six programs that derive or read the storm's rows have them. 17 of the hosts share the 800 other copies and the workers.

| workers | last diff of the storm; of the restore | p99 of those two cuts' diffs | outside the storms: median, p99 | cuts a second |
|---|---|---|---|---|
| none | 7.2 s; 10.2 s | 5.1 s; 6.8 s | 148, 232 ms | 13.9 |
| 4 | 9.7 s; 11.6 s | 7.5 s; 7.9 s | 378, 784 ms | 6.1 |
| 8 | 8.4 s; 10.5 s | 6.0 s; 6.1 s | 434, 1,600 ms | 4.4 |

The aim was 2 s, and is missed by four to five times either way. Where it goes:

- **The programs take 5 to 8 s.** That is when the other tenants of the storm's programs get the cut. Without workers, the two heaviest of the three hops used
  7 to 8 s of CPU each in a whole run, which has the load, the storm and the restore. So one of them alone needs a core for about 2 s.
- **The storm's own tenant takes 2 to 4.5 s more,** for one event of 81 MiB through one query evaluator, one gateway and one connection. Workers do not divide that.
- **Workers take two and a half times the CPU.** On one busy machine of 32 cores, with the storm's tenant alone and one copy, a storm took 6 to 9 s of CPU without
  workers and 17 to 20 s with four or eight. It was through the programs in 2.4 to 3.3 s without, 3.7 to 4.9 s with four, and 2.2 to 2.6 s with eight. The profile is flat:
  merging and sorting batches take a fifth, the distincts 8%, and packing and interning rows a tenth. A rule of three atoms indexes both of its large intermediate results,
  where delta rules look rows up in the small relations.
- **Their hops do not overlap.** Delta rules send a result while they make it. A dataflow's is known only when its cut is complete at every worker.
- **Each cut costs every worker messages to every other,** with rows or without. On hosts that were busy already, cuts then came less than half as often.

So workers are for a program that does not fit. What would make them faster than delta rules in a storm is not a small change: delta joins that share indexes,
and results that leave before their cut is complete.

## The audit
`--faults all --hosts 3`, at scale 0.02 with its storm, for 280 s, with three workers for each of the storm's programs. It passed with seed 231 (20 faults,
78 cuts judged by the oracle), and the original audit passed with seed 232 (20 faults, 99 cuts).

Those two ran before links between workers lost their timeout. A third, after it, gave *every* program two workers and applied four revisions among the faults.
It passed too (seed 233, 19 faults, 51 cuts), but with a p99 of 94 s: its 800 processes ran on a machine with a load of 200, and the writers fell behind. Under
that load, a stopped arm was caught up with in 32 s with workers everywhere and in 0.4 s with none. At about half that load, the one with workers took 0.3 s.

## `sg/g2k` is where it was
The [gap to FlowLog on eight cores](parallel-writes.md#what-was-measured) was not closed. In one profile on a busy machine, three threads or fewer ran for a third of
the time: a twentieth of the whole in freeing memory, as much in adding chains to indexes, and most of the rest in the phases of `table/bulk.rs`.
