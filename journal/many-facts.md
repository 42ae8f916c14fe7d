# Memory, restarts and loads at forty million facts

## The problem
`estate` at scale 1 peaked at 18 to 19 GiB, so scale 5 could not fit 80. It loaded in 44 to 47 s (aim 20), and its diffs flowed 19 to 20 s after all was killed (aim 15).

## Where the bytes were
A throwaway allocator sampled a backtrace for each 64 KiB. This is a fifth of scale 1 with a fifth of its areas, so each program has its full size. MiB, of all copies.

| | resident | live | the largest parts |
|---|---|---|---|
| programs | 1,820 | 1,414, without mapped arrays | hash tables 469, records 350, symbols' texts 269, indexes' links and lists 256 |
| evaluators | 1,229 | 1,041 | tables' own structs about 170, records 149, hash tables 142, bytecode 89, texts 59, read sets 58, paths 40 |
| logs | 552 | 378 | the rows' index 253, the registry 82 |
| gateways | 169 | 128 | about 25 kB for each stream |

The rows' values and texts, which no layout removes, are about 830 MiB, and the logs' slots 185. The rest has no single large part. Most tenants have a hundred rows or so, in dozens of tables.

## Memory
Single runs at a tenth of scale 1, on a busy machine. "Dense" has it all in one region, as large as those of scale 5.

| change | MiB before | after |
|---|---|---|
| Fifteen ids in a bucket, not twelve: the tag takes the bits that no id needs. Small tables grow by a half or a third. | programs 757 (dense); evaluators' hash tables 71 | 697; 50 |
| A table's struct is a third smaller, and a tenant's lists no longer double. Emptied maps are freed. | evaluators 594 (dense), with the row above | 514 |
| Small arrays grow by mimalloc's own size classes. | 514, of which some was the sampler's | 493 |
| A loading program releases free memory five times a second, and takes its rows input by input. | a restart's peak of the largest program 232, which keeps 127 | 158 |
| So does an evaluator that rebuilds. | its peak: 340 (dense) | 316 (not dense), so hardly shown |

**What failed.** The first form of the new bucket cost `eval` of `tc/g2k` and `sg/g2k` a quarter more CPU. Half of that was a vector which the compiler built on the stack, from an array's `map`, and read back at once.
The rest was hashing again, as all tables then grew by half. Large ones double again, for 16 MiB of the gain, and four textbook programs are within 3% of what they took.

**Wrong guess: a setting of mimalloc would end an evaluator's waste.** After a restart it has 227 MiB in use on 282 of pages, with holes in every size class from the plans and rows that waited.
Neither `page_reclaim_on_free` nor `page_full_retain` moved that. The C library's allocator took 499 MiB for 592, and 23% more CPU, so it stays out.

**Not built.** Slots of six bytes in the logs' index would save a quarter of it, but by calculation over one lookup in a hundred would then read a wrong row from disk, in a table of 16 million.
Sharing bytecode among tenants needs an indirection in every search, and the fifth of the queries that are all different have the longest. Projections that drop no row are about a tenth of the programs' memory, and only declared keys could avoid them.

## Where the seconds were
A log server's one thread serves all its logs, and was 95% busy throughout the load, on 32 cores of which the cluster used 16.

| on that thread | its share of a load | now |
|---|---|---|
| LZ4 for the archive and the stream, and back for each reader | 21% | The thread that applies the entries compresses both. |
| applying transactions of up to 128 KiB | 15% | unchanged |
| reading every block of a source for each of its eight readers | not measured | A block's header says which relations it has. |

Fitting rows to a reader's columns, which came later, decompresses them on that thread after all.

In a restart, starting the processes took 3 s, the logs' indexes and replays 5, sending the sources' rows 5, and the evaluators 4. All of it is about 140 CPU seconds at the rate of the small runs, or 4.5 s of 32 cores.

Scale 1 on 32 quiet cores of an EPYC, in this order, with every check but the oracle's. The command was `bench/run --generator estate --batch 1000 --no-oracle -- --faults kill-all --fault-seconds 1 --gap-seconds 99`, on 26 s of traffic.
The host withheld 235 CPU seconds in the first run, and 2 or 3 in the others. That is too few runs to show a gain of time.

| | 273706c4 | 7f2135f5, before | 273706c4 |
|---|---|---|---|
| peak, which falls in the restart, GiB | 17.0 | 18.8 | 16.8 |
| under traffic before it: logs, programs, evaluators | 2.4, 8.0, 4.6 | 2.4, 8.7, 5.8 | 2.5, 8.1, 4.6 |
| load, s | 50.1 | 43.7 | 37.6 |
| caught up after the kill, s | 22.8 | 18.6 | 17.2 |

**All three aims are still missed.** The log's thread is still 90% busy in a load, a sixth of that in copying, and the disk takes 450 to 880 MB/s: each row goes into four files of three replicas.
Three more steps were written, but neither timed nor taken in: applying only 32 KiB on that thread, a width in each compressed list, and a thread of replay for each three cores in place of four in all.
With them two tests of failover in the cramped simulation panicked, where they decode each piece of a diff by itself.

## Idle streams
30,000 idle streams took their gateways 0.51 cores, of which 71% was in the kernel. Each stream is owed one TCP segment a second, and over loopback its sender pays for receiving it too, which is half of that share.
So the kernel alone takes 1.2 cores for 100,000, and the aim of 0.7 cannot be met on one machine without fewer `progress` events. Nothing was changed.

## The floor
Each rise of the floor has an evaluator drop the history of all its queries at once. Stalls of 60 ms at 50,000 queries had that loop's profile, though they were first put down to the checkpoint, which a profile of calm traffic does not show.
A trial that took about a thousand queries at each poll was not timed, and is not in use.
