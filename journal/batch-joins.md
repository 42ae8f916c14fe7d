# Joins a batch at a time

**The problem.** The deep storm took the programs 6.0 CPU seconds, and its restore 7.8, against a roofline of 0.5 and 0.7. Threads had been tried, and gained nothing on hosts of two cores.
A profile put 35% in text, 26% in tables and 15% in joins. A join waited for one cache miss at a time, since each row's next search depended on its last.

**What was built.** The bytecode, the planner, counting and ranked deletion are as they were. A register now holds a column of up to 1,024 words, and each step is a few tight loops over it.
Chunks are decoded straight into such columns, and encoded straight from records. The interpreter of single rows is gone, and so are the threads within a join or a table.
Queries of one tenant still run side by side. An evaluator owns all that it touches, so a program can be divided into several.

## Decisions

| question | chosen | the other way |
|---|---|---|
| how much a join holds | One batch for each step, depth first, with choice points. So a budget is checked every batch, and bug 204 ended. | A whole intermediate result for each step has no bound. |
| carrying variables past a step | A step notes each binding's parent, and a column is gathered when it is next used. | Copying the live columns needs an analysis of liveness over branching code, and pays for rows that a later filter drops. |
| work | Charged for each binding, in the same units. | A charge for each batch would make a verdict depend on how rows were batched. |
| small steps | The same join. Only the tables have a short path, for up to 12 rows. | Keeping the old interpreter for them would have been two engines to keep equal. |
| text | Each entry of a chunk's dictionaries is interned once, and unused columns are skipped. | |

## What each part gains

`replay` of the benchmark's workload at scale 1: CPU seconds over all programs on one thread, the least and most of three runs. All variants ran side by side on a very busy machine,
each with one thing switched off by a temporary patch. It leaves out compression, which is one reason why d6bc2756 takes 3 and 4 s here, and not 6.0 and 7.8.

    bench/workloads/tessellate.py --out DIR --seconds 4 --storm
    cargo run --release -p cutwater-tenant --example replay -- DIR --queries

| | deep storm | restore | 224 small cuts |
|---|---|---|---|
| d6bc2756 | 2.9 to 3.2 | 4.1 to 4.4 | 2.9 to 3.1 |
| **all** | 1.1 (0.7 to 1.2 in other runs) | 1.6 to 1.9 | 3.6 to 4.0 |
| given plain rows, not coded chunks | 1.6 to 1.9 | 2.2 to 2.5 | 3.6 to 3.9 |
| no finger, in tables or symbols | 1.3 to 1.4 | 1.9 to 2.3 | 3.5 to 3.8 |
| no prefetching | 0.9 to 1.1 | 2.3 to 2.5 | 3.7 to 4.1 |
| joins in batches of 64 | 1.0 to 1.1 | 1.7 to 1.9 | 3.5 to 3.7 |
| all again, which shows the noise (see below) | 0.8 to 1.0 | 1.7 to 1.8 | 3.6 |

So the finger serves a deletion, which meets rows in the order in which they were stored, and prefetching serves an insertion, which must hash.
The aims were a quarter of the storm's CPU and 0.28 of the restore's. It is a third and 0.4. What is left of the restore is growth: about 0.25 s of rehashing, as much in page faults, and a missed bucket for each row and index.
Remembering a table's highest size would save the first two, but only for a storm that is undone, and would hold the memory meanwhile.

Other workloads, one run each, old and then new. On all five, and on `estate` at scale 0.03, every output and every tenant's answer had the same changes at every cut as at d6bc2756.

| | programs: storm | restore | small cuts | queries: storm | restore | small cuts |
|---|---|---|---|---|---|---|
| `tessellate` | 3.3; 0.7 | 4.4; 1.8 | 3.0; 3.4 | 0.71; 0.24 | 0.86; 0.61 | 5.9; 4.5 |
| `ledger` | 3.3; 1.5 | 3.1; 1.1 | 2.6; 3.0 | 11.5; 6.6 | 9.0; 7.2 | 12.7; 13.2 |
| `metering` | 2.5; 1.0 | 2.6; 0.9 | 0.48; 0.50 | 0.23; 0.20 | 0.22; 0.24 | 2.7; 2.4 |
| `certificates` | 0.38; 0.26 | 0.55; 0.26 | 0.21; 0.32 | 0.63; 0.42 | 0.48; 0.40 | 1.3; 1.2 |
| `provenance` | 0.41; 0.25 | 0.35; 0.17 | 1.5; 1.8 | 1.1; 1.4 | 0.96; 0.91 | 10.2; 8.9 |

The queries' new figures include the sharing of plans by shape. Another harness, in three runs side by side, had `ledger`'s small cuts in queries at 7.0 to 7.3 s before, and 9.2 to 10.5 before the last two remedies below.

## The cost: small steps

A cut of a few rows takes about a quarter more CPU, and one changed fact about 1 µs more ([the cases](../bench/engines/README.md)). I had guessed that a column of one word would cost no more than a register.
Cachegrind, on small cuts at scale 0.1, counted 1,170 million instructions before and 1,985 million after, and 13 and 59 million misses of the instruction cache. Each step sets up several loops, and each loop is specialized by width.

| remedy | by itself |
|---|---|
| lists from a pool of each thread | The allocator had been 315 ms of those cuts. The pool is still 300 million instructions. |
| a table remembers its size between steps | Measuring idle tables had been a fifth of the small cuts of `ledger`'s queries. |
| one compact path through the tables for up to 12 rows, and one unit of code generation | 59 to 37 million misses, and no fewer instructions |

## The huge pages that were not there

The row "all again" was meant to be without huge pages, and I concluded that they gain nothing. Then a test of a runaway, `n(x + 1) :- n(x)`, timed out. A third of its time was one cache miss, and `/proc` showed no huge page at all.
mimalloc disables them for the process, and the allocator enabled them at the first huge block. Tables no longer came from the allocator, so all figures above are without them. Now an array of 8 MiB enables them itself.

In the same change, arithmetic, comparisons and ranks of one binding stopped making lists. The two were not measured apart. CPU seconds, in three runs side by side:

| | d6bc2756 | before | after |
|---|---|---|---|
| deep storm | 2.5 to 3.6 | 0.73 to 0.86 | 0.61 to 0.70 |
| restore | 3.3 to 4.2 | 1.3 to 1.6 | 1.2 to 1.4 |
| 224 small cuts | 1.9 to 2.9 | 2.9 to 3.3 | 3.0 to 3.3 |
| `cutwater eval` of 12 million rounds of one row | 6.1 to 7.4 | 8.9 to 10.7 | 8.0 to 8.9 |
| the same in a debug build | 7.3 to 8.1 | 12.9 to 14.8 | 9.7 to 11.3 |

`replay` lacks that allocator, so there d6bc2756 has no huge pages, though a real node had. The fair pair in the first three rows is thus the first two columns.
A round of one row is still a quarter dearer, and its profile is flat but for that miss.

## In a cluster

One continent of the workload, one copy, eight busy cores, three storms each, before the huge pages. This includes the chunks and all else that changed since d6bc2756.
The last diff came after 1.1 to 1.4 s in place of 2.8 to 3.6, and for the restore after 2.1 to 2.9 s in place of 4.4 to 4.7. On idle cores, where the old threads would help most, it is not measured.

## Work, before and after

3,000 random queries of each of two generators, 12 commits each, by d6bc2756 and by this engine.

| | work in all | commits charged more | the worst |
|---|---|---|---|
| random programs | 0.99 | 409 of 36,000 | 1.9 times at a load, 1.1 above 20,000 units |
| the same without [the split of rules at a `range`](bugs/bug-216-a-range-is-enumerated-before-its-guard.md) | 0.98 | 5 | 15 units more |
| random joins with hubs | 0.91 | 1,146 of 36,000 | 14 units on 75; 1.05 times above 20,000 units |

In a small case of the last kind, two more changed rows were routed. In the large one more steps of joins ran, and I did not find why.
