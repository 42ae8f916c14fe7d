# Load and the storms, in turn with 0eeeddd again

These follow [the changes](pinning-and-the-allocator.md) that [the first such runs](in-turn-with-0eeeddd.md) led to. The machines were idle EPYCs of 32 cores, which also ran the clients.
Each round had a new seed. The runs were recorded one after another, and judged afterwards.

## Scale 1
12 s of traffic, with every check but the oracle's. All held, but for `latency` in 0eeeddd's run with one producer a source. That was run once, as its three earlier runs had 23 to 28 s.

| | 0eeeddd | 3e76d41 | aim |
|---|---|---|---|
| one producer a source: p99, ms | 20,700 | 41.9, 44.4, 43.4 | 45: met |
| median, ms | 2,030 | 34.0, 35.5, 34.5 | |
| cores | 6.57 | 6.65, 7.51, 7.04 | |
| the peer's cores | | 1.27, 1.39, 1.40 | |
| cores over the peer's | | 5.2, 5.4, 5.0 | 3.5: **missed** |
| peak MiB | 6,584 | 6,876, 6,598, 6,646 | 5,120: **missed** |
| a thousand producers, no batches: p99, ms | 39.7, 39.2, 44.3 | 42.0, 40.4, 40.5 | no worse: within the old range, and 0.8 ms above its median |
| median, ms | 29.9, 29.9, 31.1 | 33.0, 32.0, 32.6 | |
| cores | 7.09, 7.38, 7.40 | 7.73, 7.18, 7.62 | |
| peak MiB | 6,764, 6,707, 6,575 | 6,529, 6,502, 6,358 | |

- **The CPU** misses by about 2.3 cores. [No saving on the programs' wake-ups would be enough](pinning-and-the-allocator.md#where-the-cpu-goes).
- **The peak** misses by 1.5 GiB, and is above f2a1bee's 5.2 to 5.8 GiB, which were measured on another machine. In a run on a busy machine the cluster held about 4.8 GiB under steady traffic, and its programs a gigabyte more during
  the load, which is itself a storm. [About half of the rise](pinning-and-the-allocator.md#what-they-cost-in-memory) is the allocator's change. Of the steady memory, 1.1 GiB is what 800 processes
  take with no rows, and 0.4 GiB of that is their relocated tables.
- **The median is 2 to 3 ms longer than 0eeeddd's,** probably for lack of [the run-up](the-run-up.md). Two pinned runs with it, on another machine, had medians and p99s about 9% below those here. That is less than the tenth which it would have to gain.

## The deep storm
16 s of traffic, without the oracle. 7a451fc has the huge pages, which the build above lacks, and ran with `--batch 1000`. Every check held for it, and 0eeeddd failed `latency` each time.

| | 0eeeddd | 7a451fc | aim |
|---|---|---|---|
| the storm's last diff, s | 2.75, 2.61, 2.63 | 1.66, 1.75, 1.58 | 1.33: **missed** |
| the restore's, s | 4.66, 3.15, 3.44 | 2.10, 2.24, 2.33 | 1.33: **missed** |
| the peer's storm and restore, once, s | | 5.3 and 4.1 | |
| p99 of the other tenants meanwhile, ms | 58, 55, 55 | 77, 79, 76 | 150: met |
| p99 of all diffs, s | 3.10, 2.02, 2.20 | 1.05, 1.15, 1.07 | 2: met |
| cores | 10.4, 9.6, 9.7 | 11.0, 11.2, 11.0 | |
| peak MiB | 6,710, 6,880, 6,770 | 7,017, 7,199, 6,688 | |

The oracle judged the final cut of one more such run, with the huge pages, on a busy machine where latency was not judged. It agreed.

The aim is a quarter of the peer's storm. Samples of a run of 1.6 and 2.0 s, before the huge pages, show what each stage adds, to a tenth of a second or two:

| | the first program | the second | the third | the tenant's turn | the diff's way to the client |
|---|---|---|---|---|---|
| storm | 0.3 | 0.2 | 0.3 | 0.5 | 0.3 |
| restore | 0.4 | 0.4 | 0.3 | 0.5 | 0.4 |

No stage keeps more than about six cores busy, though it has sixteen threads, and the machine is never full. Parsing, encoding and compressing rows are a fifth to a third of a program's time, so passing rows between hops
as words would not alone close the gap, and it was not built. Neither was counting a tenant's view while its rows are still coming, which is [the likeliest next gain](storms.md#what-is-left).
The huge pages' own gain rests on different machines: restores of 2.1 to 2.3 s with them, and of 2.0 to 2.6 s without.

## The wide storm
`ledger.py --storm` for 20 s, with seeds 7710 to 7712. Here each run was judged at once. d8a8f00 ran with `--batch 1000`, and has [staging ahead](staging-ahead.md) and the pinning.
Every check held for it, and the oracle judged the final cut of its third run. 0eeeddd, which has no batches, failed `latency` each time.

| | 0eeeddd | d8a8f00 | aim |
|---|---|---|---|
| the storm's last diff, s | 6.80, 4.73, 4.80 | 2.26, 1.87, 1.97 | 2: met in two runs, and **missed** by 0.26 in one |
| the restore's, s | 9.50, 6.07, 5.98 | 1.45, 1.49, 1.46 | 2: met |
| the longest wait of any diff, s | 9.64, 6.12, 6.12 | 2.44, 1.96, 2.20 | |
| median of all diffs during the storm, ms | 3,850, 1,830, 2,050 | 486, 745, 596 | 500: **missed** in two runs |
| during the restore, ms | 2,040, 41, 47 | 729, 603, 575 | 500: **missed** |
| p99 outside the storms, ms | 4,920, 3,150, 2,940 | 599, 391, 415 | 150: **missed** |
| median outside them, ms | 38, 35, 36 | 51, 52, 49 | |
| p99 of all diffs, s | 9.09, 5.01, 4.90 | 1.43, 1.58, 1.33 | 2: met |
| cores | 16.7, 15.1, 15.2 | 16.8, 16.3, 15.9 | |
| peak MiB | 15,681, 15,998, 15,777 | 13,010, 12,530, 12,417 | 12,288: **missed** |
| seconds that the virtual processors waited for real ones | 12, 1, 1 | 4, 2, 1 | |

0eeeddd's low medians "during the restore" are over its six seconds, most of which had ordinary traffic. Pinning has not mended the burst: the answers to writes still
have a p99 of 0.34 to 0.47 s, which is [where the p99 outside comes from](staging-ahead.md#what-is-missed). The median outside is 14 ms longer than it was, and nobody has looked why.

## Scale 8
One run with two producers a source went through its traffic, and settled 7 s later. Its record was not judged in the time allowed, so **it gave no figure**. The last one is [172 ms](the-write-path-with-batches.md#the-result), at c5a4420.

## Small updates
`bench/engines/run … updates`, with 0eeeddd and 9f548d6 side by side on a machine that was busy with other work. The program's CPU time, as the median of three runs, old and new:

| | delete one fact, ms | insert one, ms | delete 1%, ms | insert 1%, ms |
|---|---|---|---|---|
| `tc/g2k` | 2.52, 2.62 | 1.41, 1.49 | 280, 300 | 110, 100 |
| `sg/g2k` | 6.65, 3.12 | 3.76, 1.55 | 700, 360 | 290, 140 |
| `reach/rmat16` | 0.098, 0.11 | 0.094, 0.11 | 2.6, 3.4 | 3.1, 3.3 |

`tc` is within a tenth, and `sg` takes half. `reach` is 6 to 31% worse, by some 15 µs for one fact. The old build's own runs of it differ by more than that, so its program's instructions were counted with callgrind,
over 400 updates of one fact and 10 of 1%. Two runs of each build agreed within 1%.

| instructions in user space | 0eeeddd | d8a8f00 | |
|---|---|---|---|
| the load | 899 million | 881 million | |
| an update of 1% | 7.3 million | 7.7 million | 5% more: met |
| an update of one fact | 12,500 | 17,500 | 40% more: **missed** |
| of which the allocator | 590 | 2,150 | programs now use [the C library's](memory.md) |
| reading the clock, and sums of times | 270 | 880 | mostly for [profiles](tests-and-profiles.md) |
| the engine | 4,870 | 5,830 | |
| the node around it | 6,690 | 8,530 | |

Three more pairs of runs, of 600 such updates with both programs on one core of a busy machine, had medians of 87, 93 and 109 µs of CPU for the old build, and 89, 110 and 139 for the new.
So it is real: a fixed cost for each cut, which shows only where the rules have next to nothing to do. The wait for the answer was 7.4 to 8.0 ms with either build.
It was left, as no function has more than a seventh of the rise, and the allocator's part buys memory.
