# The timeline of a storm

## The problem
[The batch engine](batch-joins.md) and [its threads](threads-within-a-program.md) had cut the CPU of the deep storm, and not its wait. The restore took 2.2 s, against a promise of 2 and an aim of 1.
So a temporary build logged each stage that took 4 ms or more, with its thread's `schedstat`. That is the commit "Trace the stages of a storm" (ee4238e5), whose `bench/tmp` has the scripts.
All timed runs are at scale 1 under the audit, with `--batch 1000` and without the oracle, on virtual machines of 32 cores (EPYC). Those that it judged held every check but that of 2 s.

## The deep storm
When each stage ended, in ms after the write was due. These runs already had the first four changes below. The host withheld 85 CPU seconds from the first, and 2 from the second.
The roofline is an estimate for one core and 2.25 million rows: 3 ns for a pass over a table, 5 for a cached search, and 15 for an insertion.

| | storm: disturbed | quiet | roofline of the stage | restore: disturbed | quiet | roofline |
|---|---|---|---|---|---|---|
| log, cut, and two small hops | 11 | | | 29 | | |
| `lateral`'s recursion | 366 | 159 | 50 | 649 | 388 | 100 |
| its last row sent | 525 | 321 | 40 | 821 | 536 | 40 |
| `zone`'s | 774 | 476 | 45 | 1,077 | 736 | 70 |
| `exposure`'s, and about then `posture`'s | 1,005 | 657 | 30 | 1,499 | 1,109 | 70 |
| the tenant's task | 1,228 | 788 | 40 | 1,853 | 1,378 | 90 |
| the gateway's last byte, of 86 MB | 1,396 | 869 | 45 | 2,046 | 1,471 | 45 |
| the audit has it | 1,410 | | | 2,060 | | |

**No stage dominates, and nothing waits in between.** Each hop has its first rows within 40 ms of its producer's rules, and history and publishing take 4 ms. Only the loading of an input overlaps with the hop before.
The stages take three times their rooflines.

- **The audit's client is a small part.** It parses nothing until later, and reads that event in 0.13 CPU s, side by side with the gateway's 0.05 to 0.14. So it adds 0.1 s at most. I had guessed 0.3, and left it as it is.
- **Fresh memory is much of the restore.** On the development machine, a virtual one, 400 MB of huge pages took 0.9 s to touch, and 0.3 s on four threads. The hops on the path need about that much.

## What was changed
CPU seconds in `replay`, storm and restore, with both builds sharing one core, since runs side by side differed by a quarter. One run each. All outputs had equal digests, on four workloads.

| change | before | after |
|---|---|---|
| Routing copies a row for each of a key's few readers, and sorts nothing. A key is hashed from 4 stored bytes for each symbol, and not from its text. | wide storm's queries 5.6, 5.7 | 5.1, 5.1 |
| Runs and recurring sequences are coded without hashing; a run of one group is counted at once; scans of single rows and appends to lists have loops of their own. | deep storm's programs 0.81, 1.43 | 0.60, 1.00 |
| With those, not measured apart: a tenant's tables make room beforehand, on idle cores if that is much, and a public view says which changed rows it has. | wide storm's queries 5.1, 5.1 | 5.0, 4.5 |
| A large delta is divided among tenants on up to eight threads. | `estate` at 0.15, wall: 102 to 234 ms | 49 to 101 |
| Watermarks pause for 20 µs a tenant, not 2. A tenant's cut takes a cache miss for each view, and one watch with `progress_ms=10` had them all looked at again and again. | 37 and 44% of the evaluator's long polls, in `estate` at 0.25 | 17 and 20%, at scale 1 |

A later pair, with smaller hash tables in both, had the deep storm's programs at 0.81, 1.84 and 0.69, 1.54. The bank's own restore went from 0.27 to 0.16 s in one pair, and from 0.25 and 0.30 to 0.37 and 0.43 in two others, so no gain is shown there. Page faults vary by more than that.
Small cuts are level on three workloads. One changed fact in [the textbook cases](../bench/engines/README.md) has medians from 3% less to 6% more.

## Threads
One cluster played a storm and a restore for each variant, and a second the same in reverse order. The figures are when the tenant's task ended, in ms. In the first, the trace could not always tell that task from the next.

| | storm | restore |
|---|---|---|
| as it was: 16 threads while cores are idle | 1,000, 788 | 1,482, 1,378 |
| none | 885, 783 | 2,163, 1,302 |
| none, and no huge pages | 860, 786 | 1,901, 1,648 |
| 16 always | 868, 726 | 1,668, 1,356 |
| and the step itself on one of them | 1,157, 738 | 2,411, 1,457 |
| the same with 8 | 1,042, 670 | 2,812, 1,146 |
| with 4 | 820, 788 | 3,350, 1,613 |
| **8 always, but only to read and encode** | 655, 697 | 1,349, 1,169 |
| and the step itself on one of them | 630, 897 | 1,328, 1,311 |

Counting rows on threads takes three times the CPU and five barriers, and `lateral`'s recursion was no faster for it. A join that only encodes has one barrier, and halves. But the test for idle cores mostly refused it.
So a node now always encodes on threads. It counts on them only in a load, or after 32 turns of a step, and then only on idle cores. `eval` is as it was.

## In turn with 7f2135f5
Three new seeds, with 10 s of traffic, both builds traced. The new one also has the forked programs and the smaller tables. **The host withheld 60 to 100 CPU seconds from each run of the old build, and 110 to 170 from each longer turn of the new.** Last diffs in seconds:

| | before | after |
|---|---|---|
| deep storm | 1.43, 2.75, 1.67 | 1.46, 1.31, 1.34 |
| its restore | 3.34, 3.11, 2.46 | 1.93, 1.71, 1.64 |

The new build alone, one run each:

| | storm | restore |
|---|---|---|
| `certificates` | 1.01 | 0.45 |
| `metering` | 0.39 | 0.34 |
| `ledger` | **3.78** | **3.24** |
| the same on the quiet host, before the changes to threads and watermarks | 1.76 | **2.06** |
| `estate` | **2.56** | **2.08** |
| the same on the quiet host, likewise, by the trace | **2.14** | |
| the deep storm on 14 hosts held to two cores each, at a third of the traffic, by the trace | | **2.05** |

## What is left
- **The wide storm lacks cores.** Its programs are done after 0.45 s. The large tenants' tasks then ran for 3.2 s and waited for a core for 5.6, and the p99 of writes was 1.2 s. The queries' profile is flat: joins a third, public views a fifth, summaries 14% and routing 10%.
  An atom such as `verdict(_, p, x)` reads a projection that drops only the tenant, and so copies the whole view. To save that might gain 4%.
- **`estate`'s storm has three serial parts.** Its programs take 0.5 s. Dividing their rows still takes 0.3 to 0.4 s at scale 1, on eight threads, and I did not find why.
  Then each evaluator's own thread hands out and collects thousands of small tasks, and sends their diffs, for a second.
- **On hosts of two cores, the readers of one stream wait for one another.** `exposure` ran for 0.23 s and waited for a core for 0.5.

## What failed, or was not built
- Asking ahead for the lists of a key's readers probed each key twice, and took 2% of the queries' time by itself.
- Entering new rows in indexes only once the result is sent would save a quarter of the restore's CPU. But any small change in the same cut that searches such an index undoes that, so the worst case would stay.
- Keeping a storm's memory for a while would help only its restore.
