# A storm's way through the programs, on hosts of four cores

## The problem
The last diff of a storm is to come within 2 s on such hosts. On twelve of them, with first copies spread evenly, the programs took these times. They are ms after the cut was taken, in three runs with different placements, before any change below.

| the reference | storm | restore |
|---|---|---|
| `lateral` has published | 299, 625, 801 | 564, 1,836, 1,242 |
| `zone` has | 410, 887, 1,097 | 912, 2,576, 1,943 |
| `exposure` has all its input | 507, 912, 1,176 | 1,232, 2,803, 2,293 |
| it has published | 972, 1,307, 1,388 | 1,572, 3,106, 2,521 |

In `freight`'s storm, the largest depot's three programs had published after 539, 823 and 1,015 ms, and in another run after 804, 1,212 and 1,431.

Two small workloads stood in for those: *deep* is the reference at 0.03 with the bank at full size, and *wide* is `freight` with two depots and 330,000 held crates. These are the first copies' CPU ms on a busy machine, in one run each.

| | all | page faults | hash tables of rows and symbols | encoding and LZ4 |
|---|---|---|---|---|
| deep storm | 1,640 | 180 | 330 | 130 |
| deep restore | 2,750 | 1,050 | 590 | 120 |
| wide storm | 1,650 | 260 | 230 | 270 |

The rest is flat. The limit is [still](the-timeline-of-a-storm.md#the-deep-storm) about 250 and 415 ms for the deep path. **The fixes since 0.8.0 did not slow it:** they change none of its code, and the programs took 1,190 and 1,180 CPU ms for the storm with 0.8.0, against 940 to 1,270 after them.

## What was kept
| | |
|---|---|
| **A hash table is filled anew** in a large step | It was resized in slices, in the order of its buckets, which reads each key at random and keeps both tables meanwhile. Now the old one goes first, and the keys are read as they lie. |
| **The undo log has runs** | It took 4 bytes a row, and as much again while it doubled. |
| **Spare cores take the page faults** of growing records, 8 MiB at a time | A virtual machine gets fresh memory from its host at about 1.5 ms a MB. The commit gives back what was not used. |
| **Threads go by the cores that are to spare** | A host counted as idle if its runnable threads were no more than its cores, so one spare core got four threads. Counting a storm's rows now takes six spare cores, and a load four. Passes that only divide a list take any. |

One build had a switch for each, on a quiet machine of 32 cores. Figures are ms until the last program had published: the median, and the range. The evaluator and the client add 250 to 900.

| | deep storm | deep restore |
|---|---|---|
| *a cluster on eight cores; eight of each* | | |
| as it was, counting on one thread | 575 (410 to 790) | 920 (740 to 980) |
| filled anew, and runs | 560 (410 to 720) | 805 (730 to 990) |
| and with two more cores for faults and passes | 530 (420 to 710) | 795 (680 to 940) |
| and counting on three threads, for a third more of the programs' CPU | 535 (420 to 600) | 855 (740 to 1,010) |
| *the whole cluster and its clients on four cores; six of each* | | |
| as it was, counting on one thread | 985 (810 to 1,340) | 1,305 (1,190 to 1,900) |
| with all, and the two of the last section | 1,010 (850 to 1,160) | 1,240 (1,160 to 1,380) |
| the same without spare cores for faults and passes | 930 (760 to 1,070) | 1,300 (1,140 to 2,060) |

**So the restore gains a tenth at most, and the storm nothing.** The first two changes were not timed apart. That machine keeps its memory, so faults are dear only in each benchmark's first round.
There, the first restore took 850 ms with spare cores against 920 without, and 1,230 against 2,060. Those two pairs are all the evidence for that change. The programs' peak memory was 1,290 to 1,380 MiB with all changes, and 1,360 to 1,460 without.

What counting on threads costs, in `replay` of the deep workload: CPU seconds, and wall seconds in brackets, of four each.

| | storm | restore |
|---|---|---|
| one thread | 0.62 to 0.84 | 0.99 to 1.02 |
| three, on three idle cores | 1.08 to 1.45 (0.49 to 0.65) | 2.07 to 2.27 (0.94 to 1.03) |
| four, on four | 1.18 to 1.66 (0.39 to 0.57) | 2.07 to 2.56 (0.74 to 0.93) |
| three that only encode and make passes | 0.77 to 1.04 (0.53 to 0.84) | 1.08 to 1.36 (0.91 to 1.16) |

## The hops still wait for whole cuts
A hop counts its input while that comes, and sends its result while that is made. To join meanwhile was weighed, and not built.

- **Parts of a cut as steps of their own** show the rules states that no cut has, with their overflows and runaways. The work would depend on how the rows had arrived, and so differ between copies.
- **Only a rule whose head is not stored** could join each row as it comes, once its other inputs are whole. That is one hop of three in both workloads, and would save at most 210 to 470 ms of the deep path, and 260 to 410 of the wide.
  But a deletion is final only if no other stream of that input can bring the row back, and `exposure` has several. A sender that fails would have to be taken back at every later hop.
- On four cores, neighbouring hops often share a host, and the overlap that there is already fills its spare cores.

## What failed
| | | |
|---|---|---|
| No LZ4 for rows that shrink by less than a fifth | 6d70ad0a, removed by c11a84b2 | It is a tenth of the wide storm's CPU. But it saves 19% of the bytes, and each is copied to the disk and to four readers. No gain showed in the programs' CPU. |
| Fewer hand-overs between the node's thread and its worker | 9bee563b, removed by bcd248a8 | I blamed them for `exposure`'s 0.3 to 0.5 s on 0.6 cores. On four shared cores, the deep storm took 1,010 ms with the change and 940 without, and the wide 895 and 975. It was not tried on real hosts. |
| Shorter turns for a join that encodes wide rows | e0e9442e, removed by 0d6008c7 | The wide storm took 895 ms (760 to 970) for 950 (920 to 990), and its restore 820 for 825. |

## What stands in the way
- **Fresh memory.** A restored row takes about 50 bytes at each of five programs. On real hosts `lateral` took 0.56 s for it in one run, and 1.8 in another.
- **Credit, perhaps.** `exposure` had a restore's last row 230 to 350 ms after `zone` on another host had published it. A link carries 4 MB of narrow rows for each round trip, so these take 21. Whether it was that or the counting was not traced.
- **An aggregate over an input stores all its columns,** as two streams may bring the same row. `claims` and its like take a sixth of the wide storm's CPU for that. With one stream they would not need to.
- **`estate`'s last two levels are fan-ins,** and so serial: `posture` for each area, and one `totals` for all. At a scale of 0.08, the three `posture` sent `totals` 640 kB, 5 to 33 ms after they had their cut. That grows with the scale, but was not traced at the full size.
