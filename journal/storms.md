# Storms: overlap the hops, and spread the reading

> **Partly replaced.** Its threads went with [the batch engine](batch-joins.md), and [others](threads-within-a-program.md) took their place.

## The problem
At scale 1 the storm's last diff took 5.0 s and the restore's 6.2 s, where the aim is 2. Deleting one route retracts 2.25 million
rows, 85 MB, at each of three programs and at the bank's query.

**Every figure here is from a machine that other work kept at a load of 50 to 150 on its 32 cores.** Read the ratios. The runs
were made without the oracle, but for the one that says otherwise.

Samples of every process in one such run, in tenths of a second, gave the critical path (seconds, storm / restore):

| | receive | decode and count | join | encode, with its join | write blocks |
|---|---|---|---|---|---|
| lateral | | | 0.6 / 0.9 | 0.3 / 0.5 | 0.2 / 0.4 |
| zone | 0.2 / 0.3 | 0.2 / 0.5 | 0.1 / 0.2 | 0.2 / 0.3 | 0.2 / 0.2 |
| exposure, which gets the rows twice | 0.3 / 0.2 | 0.35 / 1.2 | | 0.3 / 0.35 | 0.1 / 0.2 |
| the query evaluator | 0.9 / 0.9 | 0.55 / 0.7 | 0.4 / 0.4 | 0.45 / 0.3 | |

Nothing overlapped, and no one cost stood out. Committing, which we had suspected, took a few hundredths. Two things were new. The
evaluator's 0.9 s of receiving was exposure reading the cut back from disk, and hashing every row's tenant, once for each of eight
readers. And much of the encoding was the kernel finding fresh pages for buffers that doubled until they held the whole cut.

## What was done
1. **Parts, not transactions.** An evaluator is pushed rows and pulled for results. A program counts a large cut while it comes,
   and its result leaves in pieces of 24 KiB while the rest is being made, from memory for readers that keep up. No rule runs
   before the cut is whole. If an input changes copy within the cut, a log of row ids takes the counts back.
2. **The evaluator moves aside** while its steps are large, so that the node's own thread receives, writes and serves.
3. **Lanes.** What only reads is done by six threads: parsing, finding symbols and rows, searching, encoding. The counting stays
   on one. A task's first turn is taken in place, so steady traffic starts no thread. Tenants have this too.
4. **New rows go into the hash table side by side**, each lane in its own region. Alone, that took a tenth off the restore's path.
5. **Fewer copies.** A chunk that is all one tenant's passes the sieve and the backlog as it is, and a diff is encoded as the
   entries of the history.

| | before | after |
|---|---|---|
| CPU of the calling thread along the longest path, `cutwater-bench`, storm / restore | 2.5 / 3.1 s | 1.0 / 1.9 s |
| the same for the bank's query | 0.6 / 0.9 s | 0.35 / 0.6 s |
| two clusters side by side at scale 0.03 with the bank at full size, two storms each | 6.2, 6.3 / 8.1, 6.2 s | 3.7, 3.7 / 5.7, 5.3 s |
| the same at scale 0.1, one storm | 6.1 / 6.8 s | 4.5 / 6.0 s |
| there, the p99 of tenants outside the storm while it lasts; of those at the bank's evaluator | 52 ms; 47 ms | 60 ms; 63 ms |
| there, the cluster's peak memory | 3.9 GiB | 4.0 GiB |

At scale 1, the final code took **2.7 / 4.9 s** in one run at a load of 59, with 8.1 GiB. Tenants outside the storm had a median of
79 ms and a p99 of 1.9 s during it, which misses the aim of 1 s. But writes waited up to 1.9 s in that run, and diffs up to 1.5 s
outside the storms too; how much of that was the storm's doing is not known.

In the other runs at scale 1 the machine was too busy to tell. Before: 7.2 / 7.8 s at a load of 59. With (1) alone: 10.3 / 11.4 s at 102. With all:
5.4 / 14.3 s at 86, a run that passed the oracle, and 13.1 / 21.2 s at 157. In those two, writes waited for seconds too. Memory stayed
under 8 GiB in these. The storm of `provenance.py` changes a few rows for each of many tenants. It took 6.4 / 10.4 s before and 6.8 / 9.3 s after,
in runs whose p99 outside it was 13 s, so they say nothing.

## What was not taken
- **Evaluating parts of a cut**, which would overlap all hops wholly. The rules would see states that the sources were never in. There
  a recursion that ends in every real state need not end, and going rows would be joined with coming ones. Not built.
- **A pool of threads.** Six tasks of 0.8 ms took 1.3 ms on waiting threads, and 1.6 ms on new ones. That is not worth threads that
  stay in hundreds of processes. Turns were made longer instead; from 128,000 to a million units of work, the noise hid any difference.
- **Huge pages** took a fifth off the storm's path and nothing off the restore's, for 5 to 7% more memory.

**A wrong guess** was that overlapping would be most of the gain. With (1) alone, a hop's one thread still joined, encoded, wrote and
sent in turn, and took as long over its output as it had before. (2) and (3) followed from that.

## A second look, on a quieter machine
Other work took up to six cores in the profile below, and varied between the runs. Samples of one run at scale 1, of 2.5 / 3.8 s, gave this path
(seconds that each stage adds, storm / restore):

| | | what it is |
|---|---|---|
| lateral, until its first rows leave | 0.35 / 0.7 | the recursion, about half of it on one thread |
| zone, the same | 0.4 / 0.7 | counting what comes, and then ranking it |
| exposure, the same | 0.5 / 0.85 | counting every row twice |
| until the evaluator has the whole cut | 0.45 / 0.4 | exposure's own thread writes, sieves for eight readers, and sends |
| the bank's turn | 0.45 / 0.85 | counting the view, routing, the query, encoding |
| until the subscriber has the event | 0.25 / 0.25 | the audit's client, which takes a whole core meanwhile |

One cost stood out: **growing hash tables**, some 0.6 s of the restore's path, and most of that in page faults. A search for a vacant slot
reads a fresh page before it writes it, so each page faulted twice. Now a table that gets many rows at once grows to its
size in one step, and in lanes, each of which writes its region first. The sizes are as before, and so are the budgets.

Old and new took turns, without the oracle:

| | before | after |
|---|---|---|
| scale 0.05 with the bank at full size, the median of three restores in each of three runs | 3.51, 3.06, 3.11 s | 3.16, 2.82, 2.81 s |
| the same for the storms, in which no table grows | 2.26, 1.99, 1.97 s | 2.21, 2.06, 1.93 s |
| scale 1, the restore | 3.53, 3.53, 3.28 s | 3.13, 2.95, 2.86 s |
| the storm | 2.34, 2.23, 1.97 s | 2.39, 1.95, 2.04 s |
| the p99 outside the storms | 50, 49, 46 ms | 82, 46, 48 ms |
| cores | 9.4, 9.2, 8.4 | 10.0, 8.7, 8.8 |
| peak memory | 8.0, 8.0, 7.9 GiB | 7.9, 7.9, 8.0 GiB |

At scale 1, "after" also had the larger socket buffers that are named below. The 82 ms did not come again, and its cause is not known.
A last run of the code as it is passed the audit, whose oracle judged the final cut: 2.22 / 2.98 s, a p99 of 47 ms, 8.9 cores and 8.0 GiB.

These were tried and not kept, all at the small scale:
- **Unix sockets that hold a reader's whole credit**, and not 208 KiB. The first two runs seemed 0.3 s faster. In three pairs of runs the
  medians were 2.21, 2.06, 1.93 / 3.16, 2.82, 2.81 s without, and 2.20, 2.11, 1.93 / 3.09, 2.84, 2.73 s with.
- **More credit.** 4 MiB seemed to take 0.2 s off in one run and added more in another; 2 MiB with the larger sockets gained nothing. A fan-in
  that is held back would pay for it in memory.
- **Lanes that fault in the pages of new records** beforehand: nothing, in two runs. **Ten lanes:** worse, in one disturbed run.
- **Never giving freed memory back,** so that the restore finds its pages: 4.1 and 4.4 s against 3.8 and 3.6, for 1.4 GiB more (these at scale 1, on a busy machine).
- **Picking a region's rows without a branch:** too small to tell from the noise.

## What is left
- Here the storm is about at the aim of 2 s, and the restore a second above it. On [another machine](benchmark-runs.md#a-storm) they took 2.7 and 4.7 s. Making records, linking indexes and faulting in
  their pages is still one thread's work at each hop.
- A tenant starts on a cut only when all of it has come, and its diff leaves only when all of it is encoded. Counting its view
  while the rows come would take up to 0.2 / 0.4 s off the path, but the backlog holds only whole cuts.
- Joins that make or compare texts, or that record a query's reads, are not spread. Nor are summaries, or a run from scratch.
- A large step makes room for its repeated rows too. So the bytes that a tenant is charged may differ between copies, by up to one
  doubling of a hash table.
