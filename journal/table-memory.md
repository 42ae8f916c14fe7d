# Where the evaluators' bytes are

> **Partly replaced.** Tables are now [packed](packed-tables.md).

## The problem
`ledger` with its storm peaked at 14.7 GiB, and the aim was 12. To see why, the workload was played through the evaluators alone, in one
process (the former `crates/bench`, patched to add up every table's parts). MiB for one copy, at the end of 15 s without a storm:

| | rows | before | after |
|---|---|---|---|
| queries: projections and aggregates of views | 12.3 million | 821 | 596 |
| queries: read sets | 8.6 million | 656 | 274 |
| queries: views | 4.5 million | 296 | 219 |
| queries: symbols | 3.5 million | 166 | 121 |
| queries: their own tables, code, paths and caches | 0.7 million | 193 | 180 |
| programs: tables | 14.7 million | 761 | 611 |
| programs: symbols | 11.7 million | 548 | 453 |

Hash slots were 36% of the total and unused capacity 13%. The values of the rows were 15%.

## The options
The process's peak in MiB, and the queries' CPU, in three runs each. The three builds ran side by side on an otherwise idle machine.

| | `ledger`: peak | load, s | cores | reference: peak | cores |
|---|---|---|---|---|---|
| as it was | 3,886-3,890 | 12.0-12.2 | 0.68-0.69 | 1,978-1,998 | 0.119-0.129 |
| a read set of its own design | 3,522-3,529 | 10.5-10.7 | 0.65 | 1,940-2,002 | 0.112-0.120 |
| **and narrow slots, and growth by a quarter** | 3,096-3,108 | 10.6-11.0 | 0.64-0.65 | 1,801-1,837 | 0.112-0.132 |
| and no projection that drops only the tenant's column (busy machine) | 3,053-3,064 | | | 1,843-1,862 | |

The programs' cores stayed within their spread: 0.20-0.22 and then 0.20 for `ledger`, 0.32-0.36 and then 0.33-0.35 for the reference.

- **The read set** was a general table with two indexes, at 80 bytes a read. Nine keys in ten have one reader, which now sits in a hash table's
  12-byte entry. The index by query went: a removed query's reads are garbage until a scan pays. Reads are no longer recorded on several threads,
  and the storm still took the queries 9.5 s of CPU where it had taken 11.5 (one run each, on a busy machine).
- **Narrow slots.** Four fifths of the tables' slot bytes were in tables of under 32,768 rows. There an id and 17 bits of the hash fit four bytes.
  With 16 bits of each, about 100 MiB more would go, mostly of programs' symbols, but the fullest table would compare a wrong key at every lookup. Not tried.
- **The tenant's column** is constant, so a projection that drops only that is a copy. Those were 217 MiB, and the guess was that most would go.
  But their indexes moved to the views, and 45 MiB went. It needed a hint from `compute` to the planner, so it was committed and removed.

In a cluster, `ledger` with its storm (15 s, seed 5203, `--batch 1000`, no oracle), one run each:

| | peak, MiB | query evaluators | programs | the storm's last diff |
|---|---|---|---|---|
| before; other work took 12 cores until the traffic began | 15,054 | 7,741 | 5,692 | 2.7 s |
| after | 12,477 | 6,275 | 5,635 | 2.3 s |
| after, on a machine with a load average over 200 | 12,477 | 5,986 | 5,005 | 35 s |

That is 12.2 GiB, so it still misses. (The two equal peaks are as printed. Each role's own peak falls at a different moment.)

## What is left
- In the cluster the evaluators peak at 3.1 GiB a copy, of which the engine's tables explain about 2. The programs' peak did not move. Neither remainder was examined.
- A view's projections have almost three times its rows, and most drop columns without dropping rows. Declared keys would let the planner skip them. Without
  keys, reading the view itself multiplies a join by every ignored value.
- A symbol takes 24 bytes and a slot, for a text of 16 on average.
- Large tables are as they were, so `sg/g2k` still takes 700 MiB to FlowLog's 510. On eight cores it took 1.50-1.61 s after these changes, 1.40-1.66 s before, and
  FlowLog 1.39-1.50 s. It keeps under five cores busy: a twentieth of its CPU is on the calling thread, in sorting ids and in splicing chains.
