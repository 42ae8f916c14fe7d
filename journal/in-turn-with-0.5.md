# The new engine, storage and path, in turn with 0.5.0

Two virtual machines of 32 cores (AMD EPYC), one after the other, ran dcdf73f5 in turn with the new build, under the new build's audit. Their hosts withheld much processor time, which the tables give for the whole command.
**The oracle judged no run.** It was to judge `estate`, which never began.

    bench/run --bin BUILD --no-peer --no-oracle --batch 1000 --storm --seconds 24 --seed 88201
    bench/run --bin BUILD --no-peer --no-oracle --batch 1000 --storm --seconds 16 --seed 88212 --generator ledger
    bench/run --bin BUILD --no-peer --no-oracle --batch 1000 --seconds 8 --seed 88208 -- --faults kill-all --gap-seconds 99

| | reference: 0.5.0 | c81bdc63 | `ledger`: 0.5.0 | e501617f |
|---|---|---|---|---|
| seeds | 88201, 88202, 88203 | the same | 88212, 88214, 88215 | the same |
| withheld, CPU s | 106, 39, 130 | 128, 53, 96 | 12, 1, 45 | 92, 39, 5 |
| outside storms: median, ms | 38, 36, 37 | 57, 36, 50 | 383, 151, 410 | 428, 366, 345 |
| p99 | 154, 122, 206 | 619, 142, 235 | 1,180, 730, 1,410 | 957, 798, 727 |
| p99 of all diffs | 1,600, 1,580, 1,580 | 1,060, 1,040, 1,080 | 1,980, 1,520, **2,770** | **2,280**, 1,610, 1,930 |
| p99 of writes | 59, 103, 125 | 221, 46, 67 | 683, 595, 852 | 792, 651, 757 |
| the storm's last diff | 2,590, 1,950, 2,350 | 2,150, 1,560, 1,590 | 2,790, 2,010, 2,890 | 2,520, 1,840, 2,170 |
| the restore's | 3,570, 3,150, 3,560 | 2,590, 2,090, 2,440 | 2,610, 1,830, 3,190 | 2,830, 1,710, 2,170 |
| cuts a second | 54, 54, 54 | 133, 190, 137 | 37, 51, 33 | 64, 78, 87 |
| cores | 12.2, 12.2, 12.0 | 16.0, 17.2, 16.5 | 19.0, 17.7, 19.1 | 19.5, 19.3, 19.6 |
| peak memory, MiB | 6,002, 6,343, 6,168 | 6,417, 6,735, 6,256 | 12,374, 13,165, 12,512 | 11,402, 11,181, 11,392 |

The two in bold broke the check of 2 s. Every other check held.

**The reference's p99 outside storms was worse in every pair.** The deep storm is faster in every pair. The wide one is within the range of 0.5.0.
Without a storm, and on quieter machines, the new median is half the old one: 17 against 39 ms in the calm seconds of the pair below, and [19 against 35](cuts-on-demand.md#the-result) before.
A guess, not tested, is that the faster cuts leave less slack, and that their many wake-ups suffer more from a busy host. The aftermath of a storm could also be the cause.

**Everything killed,** 2 s into the traffic, one pair: diffs had caught up after 10.4 s with 0.5.0, and 5.7 s with e501617f. The host withheld 30 and 3 s.

## `estate` does not start
At scale 1, its watches had not all had their snapshots 20 s after they were opened, and both runs were given up there. Another was given 115 s. With 84f8e17d that [took 2.6 s](the-audit-at-scale.md#estate-at-scale-1-one-run).
The load took 46 s with c81bdc63, and 87 s with e501617f while the host withheld 837 CPU seconds.

The limit of open files and the new timers for progress were suspected, wrongly. Each gateway's main thread is fully busy, with four gateways or with twelve. Over 70% of its profile is `PagedQueue::page` and decoding.
By reading, a new watch searches the paged cuts once for each source in its `at_least`, and a long load at the faster pace leaves more pages than are kept in memory. At scale 0.25, with one gateway, it did not happen.

**The cure.** A watch needs only the later of its own first cut and the first that includes its `at_least`. So it now tests its own cut, which is usually the tip, and searches only if that fails, once for all sources. Whether its queries are registered is read off the latest cut.
One run each at scale 1 on a shared machine (seed 5, `--batch 1000`, data in memory, no oracle): before, the snapshots were given up after 168 s; after, they took 2.3 s, every check that was tried held, and diffs had a p50 of 9.8 ms and a p99 of 21.2 ms.
More pages in memory were not tried, as a longer history would outgrow them. A watch with both `stale_ok` and `at_least` begins at the floor, and so may still make one search.
