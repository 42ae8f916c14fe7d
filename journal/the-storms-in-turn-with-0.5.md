# Both storms, in turn with 0.5.0 again

[The last comparison](in-turn-with-0.5.md) had a worse p99 outside storms in every pair. Since then [the floor](the-floor-and-the-tail.md), [bursts of diffs](bursts-of-diffs.md) and [large steps](threads-within-a-program.md) have changed.
One virtual machine of 32 cores (AMD EPYC) ran dcdf73f5 in turn with 2beac463, under the new build's audit. Each turn was these two commands, and then the next two seeds were taken:

    bench/run --bin BUILD --no-peer --no-oracle --batch 1000 --storm --seconds 24 --seed 77301
    bench/run --bin BUILD --no-peer --no-oracle --batch 1000 --storm --seconds 16 --seed 77311 --generator ledger

In a turn of about two minutes, the host withheld **13, 32 and 26** CPU seconds from 0.5.0, and **134, 59 and 6** from the new build. The retention was the default, so no history was dropped. Times are in ms.

| | reference: 0.5.0 | 2beac463 | `ledger`: 0.5.0 | 2beac463 |
|---|---|---|---|---|
| outside storms: median | 32, 34, lost | 45, 19, 14 | 210, 99, 145 | 266, 232, 250 |
| p99 | 41, 84, lost | 127, 55, 27 | 778, 499, 686 | 1,020, 787, 961 |
| longest | 94, 125, lost | 219, 96, 68 | 1,090, 628, 868 | 1,920, 1,930, 1,370 |
| p99 of all diffs | 931, 876, 1,030 | 1,200, 939, 760 | **2,590**, 1,690, 1,670 | 1,420, 1,560, 1,510 |
| writes: median | 6.0, 6.4, lost | 10, 4.5, 3.3 | 45, 22, 22 | 61, 61, 62 |
| p99 | 14, 38, lost | 41, 22, 9.4 | 700, 643, 563 | 574, 596, 667 |
| the storm's last diff | 1,560, 1,720, lost | 1,810, 1,470, 1,470 | 2,900, 2,010, 2,300 | 1,820, 1,550, 1,910 |
| the restore's | 2,350, 1,950, lost | 2,330, 2,190, 2,080 | 2,130, 2,280, 1,650 | 1,610, 1,850, 1,730 |
| p99 of other tenants meanwhile | 58, 99, lost | 126, 83, 40 | | |
| cuts a second | 55, 55, lost | 122, 217, 221 | 39, 52, 55 | 99, 88, 99 |
| cores | 9.8, 10.4, 10.3 | 15.1, 16.1, 15.5 | 18.8, 17.5, 17.8 | 18.7, 18.1, 19.6 |
| peak memory, MiB | 6,231, 6,413, 6,219 | 6,200, 6,140, 6,367 | 12,983, 12,971, 12,965 | 11,666, 11,204, 11,925 |

The run in bold broke the check of 2 s. Every other check held. No diff came merged, and no tenant was set aside for its `tenant_turn`.

**The oracle** then judged the final cut of the new build's third `ledger` run, and all 33,192 answers were right.

**Two of my time limits were too short.** The oracle had about three minutes for the new build's third reference run, beside the other, and did not finish. And the third reference run of 0.5.0 passed its audit,
but was ended after 110 s, before its summary. Its figures that are marked as lost went with the machine.

## What they show

- **The reference's wait follows the withheld time.** It is worse than 0.5.0's in the pair where ten times as much was withheld, and better in the other. Whether the new build's more frequent wake-ups cause some of that withholding was not tested.
- **The deep storm shows no gain.** 0.5.0 took 1.6 and 1.7 s here, and 2.0 to 2.6 s on the busier host of the last comparison.
- **The wide storm is faster in every pair,** and both it and its restore stayed within 2 s.
- **`ledger` is slower outside its storms in every pair,** even in the quietest run, and so is its median write. It [lacks cores](writes-in-a-wide-storm.md), and now takes twice as many cuts, which is the likely cause.
  A shorter storm may also leave more of its aftermath to count as calm: in two runs, the longest diff of all was counted so. Neither guess was tested.
