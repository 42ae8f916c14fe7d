# A large step writes in parallel, to tables that are not partitioned

> **Replaced.** These threads went with [the batch engine](batch-joins.md), and [others](threads-within-a-program.md) took their place.

## The problem
After [storms.md](storms.md), six lanes searched side by side, but one thread made the records, linked the indexes and counted. On eight
cores `tc/g5k` took 9.6 s and `sg/g2k` 5.4 s, where FlowLog took 4.9 and 1.6 s. In a profile of `tc`, that one thread's functions came to a
quarter of all samples. The deep storm's restore did the same work at each of four hops.

## The options
Only the last was built. The first three were dropped on paper, for these reasons:

| | why not |
|---|---|
| **Tables partitioned by hash**, each part with its own records | Every small step would pay for choosing a part, and every small table for 16 of them. An index has another key than its table, so its chains cross the parts anyway. And ids would follow the hash, whose seed is secret: the order of rows would differ from run to run, and the simulation could not replay a seed. |
| **A sorted, columnar path** for large batches | A second kind of table and of join, and a conversion each time that a storm is followed by a small update, which is always. |
| **Atomic counts**, added by the lane that finds a row | Every read of a record would have to be atomic. Lanes would fight for the rows of a small projection. A lane that gives up a row could no longer just drop what it has found. |
| **Phases that each divide what they write** | Built: `engine/src/delta/table/bulk.rs`. |

The table stays as it was. Each phase borrows it in disjoint parts, by stripe, by range of ids or by range of hashes, and the phase before sorts the
work into a bucket for each. It needs no `unsafe`. New rows get their ids in the order in which they were derived, so nothing depends on a hash or on the
number of threads. Repetitions are removed before any room is made, so a hash table no longer grows for rows that it will not hold.

The same code counts a program's input, a tenant's views, projections, a query's reads, and what a join derives from one row, and it rebuilds a
table after a mass deletion. A run from scratch that begins with a scan is divided like any other join.

## The threads
A turn now has five to eight phases, so starting threads for each was out. They are rayon's. The pool is started by a process's first large step and ends
after a quarter to half a second without one, so hundreds of resting programs keep nothing. Spare copies have a pool at their own niceness.

The first version woke all 16 threads for every phase. A program that only projects its input then took 650 ms of CPU for 2.25 million rows, much of it
in threads that looked for work and found none. Now a phase gets a thread for each 8,000 rows, and a program lets the rows of an unfinished cut gather
before it counts them. The same program takes 320 ms.

## What was measured
`cutwater eval` on eight cores of an otherwise idle machine. Each figure is one run: wall seconds, CPU seconds, and peak MiB.

| | `tc/g5k` | `sg/g2k` |
|---|---|---|
| FlowLog | 4.94, 39.3, 1,516 | 1.59, 12.4, 532 |
| before | 9.56, 23.9, 1,532 | 5.42, 13.7, 354 |
| the phases, all on every thread | 4.72, 24.2, 1,586 | 2.41, 13.9, 526 |
| fewer threads for small phases; fresh pages by the 2 MiB | 5.01, 21.9, 1,553 | 2.09, 11.5, 519 |
| fresh pages by the 256 KiB; records grow 16-fold | 4.27, 21.5, 1,573 | 2.11, 12.0, 410 |
| as it is, with the planner's projected middle, twice | 4.51 and 4.45, 22.1, 1,567 | 1.35 and 1.43, 6.6, 700 |
| FlowLog, in turn with that | 4.85, 38.4, 1,621 | 1.26, 10.0, 497 |

So `sg` is still about a tenth slower than FlowLog, and its middle is a second large table.

Small steps take 2.4% more instructions (`cutwater-bench` under callgrind, scale 0.01, with that day's other changes to the engine). In two pairs of runs of
`bench/engines/run updates` on `tc/g2k`, the median CPU of deleting one fact went from 1.39 to 1.48 ms and from 1.82 to 1.48 ms, and that of 1% from 0.15 to 0.16 s and
from 0.18 to 0.16 s. The pool is not held to the one core that this benchmark gives a program, so only the CPU times compare.

The deep storm is in [compressed-results.md](compressed-results.md), as the two changes were timed together.

## Wrong guesses
- **That threads waited for the lock of a page table because they faulted in neighbouring pages.** Giving each 2 MiB left a usual turn's 3 MiB to one
  thread, and `tc` got slower. Call graphs showed a scratch table whose fresh pages were read before they were written, which faults twice and interrupts
  every other thread. It is now written first.
- **That `sg`'s 170 MiB more were the threads' buffers.** One thread had nearly all of it too. The records had been copied to a larger array just before
  they stopped growing. Any factor has such sizes; with 16 in place of 8 they are rarer.
- **That huge pages would remove the page faults.** In a test of 1 GiB they halved a random read, from 25 to 12-15 ns. But touching the memory first took 2.3 to
  3.3 s against 0.4 to 0.5 s. This virtual machine returns free runs of 2 MiB to its host, which is the likely cause, and common. Not used.

## What is left
- Aggregates are counted on one thread, and new symbols are interned on one.
- The search from one changed row is not divided, nor a join that makes texts, matches patterns or reads a public view. Only their writes are.
- Deleted rows leave their table on one thread, unless most of it goes.
- Chains are spliced, ordered indexes filled, and lists of ids sorted on one thread: about a twentieth of `tc`'s time.
- A turn's buffers take some tens of MiB while it runs.
