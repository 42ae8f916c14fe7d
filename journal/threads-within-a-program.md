# A program's large step on several cores

## The problem
Since [the batch engine](batch-joins.md), a program's joins ran on one thread. A storm or a load of one large program left the other cores idle.
Three things were not to change: the cost of a small cut, the memory, and any verdict on memory or work.

## The options
**Independent parts,** as [workers](workers-in-parts.md) have, each with its own tables. That was the plan. It was tried in `replay` (2ca79832, removed by efb6bf17), on the reference workload with seed 811.
CPU seconds of all programs, one run each, side by side. All outputs had equal digests.

| parts | load | storm | restore | 224 small cuts | memory, MiB |
|---|---|---|---|---|---|
| 1 | 3.4 | 0.76 | 1.5 | 3.4 | 1,019 |
| 4 | 6.0 | 1.3 | 2.2 | 10.7 | 1,563 |
| 8 | 7.8 | 1.5 | 2.4 | 15.2 | 2,112 |

A small cut visits most parts, and each has its own copy of the symbols and of the replicated relations. Dividing only large programs would need a way to split tables, in the middle of the very step that makes them large.
And a program that preserves only the tenant would still run one tenant's storm on one core.

**Lanes over whole tables** were taken. They need no preserved column.

| what | how |
|---|---|
| a join | After a million units of work it pauses, and is split into 16 lanes at its first choice points. So the join from a single row divides too, which [the earlier threads](parallel-writes.md) could not do. |
| counting rows: of a join, an input, a projection, a count or a sum | Five phases, by list, by range of hashes and by stripe of records (`table/bulk.rs`), with no `unsafe`. A hash table is also resized by range. |
| decoding and encoding | A chunk for each thread. Only new symbols are interned by one. |

**No verdict depends on the cores,** because one thread runs the same lanes in the same turns, and only skips the buffers. Ids, the order of rows and the work come out equal, which a test checks.
So the choice can be made anew for each turn: a node uses threads only if it has four cores, and while its host has no more runnable threads than cores. Since [a later trace](the-timeline-of-a-storm.md#threads), that holds only for counting in loads and long steps, and encoding always has threads.

## What it gains
A quiet virtual machine of 32 cores, one build (03f18667) with the threads switched off and on, in turn, three runs each. `cutwater eval`: wall seconds, and CPU seconds in brackets.

| | one thread | held to 4 cores | 16 threads |
|---|---|---|---|
| closure of 3,000 nodes, 8.9 million rows | 3.4 to 3.6 | 2.0 to 2.2 (5.3 to 5.8) | 1.8 to 2.0 (8.5 to 9.5) |
| one tenant's closure by doubling, of a ring of 500 | 3.2 to 3.4 | 2.0 to 2.1 (6.7 to 7.2) | 1.6 to 1.7 (13.6 to 14.5) |
| 20 networks of `bench/large`, with their totals | 3.8 to 4.4 | 2.4 to 2.5 (6.0 to 6.3) | 2.2 to 2.4 (9.5 to 10.2) |

**That is half the time, and far from the roofline.** The calling thread does 12%, 2% and 13% of the CPU, so 16 cores would allow about 1.1, 0.6 and 1.2 s.
A turn has about 1 ms of work for each thread, and takes 4. I blamed the waking of the threads for each of its phases, and that is only a part of it.
With threads that poll through a turn, in one run each, the first two cases went from 2.29 to 1.84 s and from 1.76 to 1.29 s. Their CPU went from 10 to 16 s and from 15 to 17 s, on cores that other tenants need, so that was not taken.
Eight threads took 2.27 and 1.99 s.

The deep storm in a whole cluster (`bench/run --batch 1000 --storm --seconds 15 --seed 90417`):

| | one thread | threads |
|---|---|---|
| the storm's last diff, s | 1.45, 1.73 | 1.42, 1.35, 1.33 |
| the restore's | 1.94, 2.36 | 1.94, 1.93, 2.31 |
| p99 of other tenants meanwhile, ms | 39, 234 | 53, 73, 476 |

The host withheld 147 s of CPU from the second run on one thread, and so much from the third that it did not end in time. **So no gain is shown there,** and a cost to other tenants is not ruled out.
I had guessed 0.3 s. A trace of that storm has three hops of 0.17 to 0.3 s, each made of a dozen passes that take 10 to 100 ms, at about 25 ns a row. That is too little for a barrier of 16 threads.
`ledger`, `metering` and `certificates` spread their storms over dozens or hundreds of programs, at 3 to 25 ms each, and hardly reach the threshold.

## Each change by itself
CPU on a busy machine, one run each.

| change | effect |
|---|---|
| lanes, counting, decoding and encoding on threads | The deep storm's calling threads: 0.76 to 0.18 s, and its restore's 1.39 to 0.28. All threads together take 1.9 times the CPU. |
| threads only after 8 morsels of work, in place of 1 | `ledger`'s storm had taken 2.1 s in place of 1.2, with no less on the calling thread. Other threads now do an eighth of it. |
| projections and totals on threads | The calling thread's share in `bench/large`'s load: from 25% to 13%. |
| turns half as long | The peak of the closure by doubling: from 220 to 170 MiB. It is 33 on one thread. |

## Left to one thread
Joins that make symbols or match patterns, `min` and `max`, choosing under subsumption, each single index, new symbols, the passes that begin and end a round, and the commit.

## Small cuts did not get cheaper
224 small cuts took 2.8 and 3.2 s before all this, and 2.9 and 3.3 s after it, side by side. Runs of one build differ by more than that.

Half of that time is in loads that miss the cache, so I tried to overlap them (38b5b79f, removed by d894c9c3). Interning all of a cut's texts together gave 2.9 and 3.1 s.
Also asking ahead for every bucket of its tables and indexes gave 3.1 and 3.3 s. The samples only moved to the prefetch instruction, which suggests that it waits for a walk of the page tables.
Huge pages for small tables might help, at 2 MiB for each of hundreds of processes. That was not tried.
