# The release, in turn with 0.5.0

Two virtual machines of 32 cores (AMD EPYC) made these runs, at scale 1, under the new build's audit and with its clients beside the cluster. Every run is here. The retention was the default, so no history was dropped.
Each run was only recorded, and was judged when no other was being timed:

    bench/workloads/GENERATOR.py --out W --scale 1 --seed SEED --seconds SECONDS [--storm | --column]
    bench/record W --bin BUILD --out R --seed SEED --batch 1000 [FLAGS]
    tests/audit/audit check W R --no-oracle        # or, with the oracle, --oracle-seconds 1

`bench/run --no-peer` makes the same three steps. Before the first run, sixteen processes each touched 4 GiB, as a fresh virtual machine seems to pay for the first use of each page.
*Withheld* is the processor time for which the machine waited for its host, from a cluster's start to its end.

## Both storms

dcdf73f5 (0.5.0) took turns with 039b1428, less the fix of [bug 289](bugs/bug-289-a-stale-answer-is-shared.md). A turn was the reference (`tessellate`) for 24 s and then `ledger` for 16 s, both with `--storm`.
Their seeds were 91401 to 91403, and 91411 to 91413. Times are in ms.

| | reference: 0.5.0 | new | `ledger`: 0.5.0 | new |
|---|---|---|---|---|
| withheld from both runs of the turn, CPU s | 28, 38, 2 | 34, 4, 8 | the same | the same |
| outside storms: median | 33.1, 34.2, 33.2 | 14.4, 15.1, 14.1 | 205, 217, 173 | 289, 183, 179 |
| p99 | 41.8, 58.6, 48.9 | 58.9, 33.8, 30.6 | 789, 752, 666 | 974, 484, 459 |
| longest | 64, 92, 93 | 126, 61, 52 | 1,080, 902, 972 | 1,120, 537, 571 |
| p99 of all diffs | 843, 1,000, 950 | 554, 597, 556 | 1,760, 1,870, 1,830 | 1,500, 1,270, 1,470 |
| writes: median | 6.3, 6.6, 6.2 | 4.1, 4.2, 4.1 | 38, 40, 35 | 68, 38, 34 |
| p99 | 15, 39, 26 | 17, 12, 11 | 740, 688, 684 | 489, 499, 597 |
| the storm's last diff | 1,590, 1,840, 1,660 | 1,120, 1,030, 1,070 | 2,500, 2,690, 2,240 | 1,940, 1,710, 1,620 |
| the restore's | 1,960, 2,120, 2,000 | 1,460, 1,450, 1,320 | 2,420, 2,160, 2,440 | 1,540, 1,250, 1,470 |
| cuts a second | 55, 55, 55 | 321, 331, 338 | 42, 39, 48 | 39, 40, 44 |
| cores | 10.1, 10.7, 10.5 | 16.5, 16.8, 16.7 | 18.7, 18.8, 19.0 | 18.6, 19.1, 19.2 |
| the clients' cores | 3.5, 3.7, 3.5 | 3.9, 3.9, 3.9 | 6.6, 6.7, 6.8 | 6.6, 7.0, 7.2 |
| peak memory, MiB | 6,318, 6,286, 6,203 | 5,802, 5,891, 5,937 | 12,492, 13,074, 13,342 | 10,109, 10,102, 10,110 |
| disk, MiB | 1,977, 1,971, 1,969 | 676, 668, 679 | 1,883, 1,861, 1,895 | 1,527, 1,506, 1,523 |

Every check held in all twelve runs. No diff came merged, no write was refused, and no tenant was set aside.
**The oracle** judged the final cuts of the new build's third turn: all 33,000 answers of the reference were right, and all 32,985 of `ledger`.

- **Both storms and both restores are faster in every pair,** and all stayed within 2 s. None reached the aim of 1 s.
- **The reference's median is less than half that of 0.5.0.** It takes six times the cuts, and 60% more cores.
- **The p99 outside storms is better in two pairs of three, on both workloads.** It is worse in the first, where the host withheld much from both builds. In the second it withheld much only from 0.5.0, so the third is the one quiet pair. The aim of 20 ms is missed in all.

## Many facts, a new column, and failures

The second machine ran 8f10e1f7, once for each of these. Every check that was made held.

| | `estate`, its storm | `estate`, all killed | reference, a column | reference, three faults |
|---|---|---|---|---|
| seed; seconds | 91421; 30 | 91422; 30 | 91431; 90 | 91441; 65 |
| withheld, CPU s | 1.7 | 3.5 | 6.1 | 1.0 |
| the load; registering the queries, s | 43.7; 7.9 | 33.1; 8.3 | 1.2; 1.4 | 1.0; 1.5 |
| outside storms and faults: median, ms | 10.8 | 11.8 | 15.3 | 12.9 |
| p99 | 42.5 | 118 | 228 | 120 |
| longest | 79 | 211 | 592 | 163 |
| all writes: p99; longest | 52; 165 | 7,180; 7,990 | 57; 468 | 16; 264 |
| cores | 9.2 | 14.2 | 17.1 | 15.2 |
| peak memory, MiB | 19,455 | 17,143 | 11,335 | 5,501 |
| that of logs; programs; evaluators | 3,112; 9,389; 6,774 | 3,258; 8,965; 5,481 | 419; 9,386; 1,660 | 521; 3,703; 1,154 |
| disk, MiB | 17,727 | 21,427 | 1,884 | 1,330 |
| answers that the oracle judged at the final cut, all right | 8,702 | 10,460 | not asked | 33,212 |

On `estate` the oracle judged samples: 134 and 141 of the 20,000 tenants, with 8 of the 40 million facts.

**`estate`'s storm** had its last diff after 956 ms, and its restore after 857 ms. The p99 of all diffs was 928 ms.

**Everything was killed** 2 s into the traffic (`--faults kill-all --fault-seconds 1 --gap-seconds 99`). Killing and starting again took 1.2 s, and diffs had caught up 14.3 s after that.
The longest waited 15.3 s, so the aim of 15 s is met from the new start, and just missed from the kill. Meanwhile 44,960 requests got `503`.

**A column was added** 3 s into the traffic (`--revisions column`). `apply` took 14.9 s, and no write was refused. Diffs meanwhile had a median of 42 ms and a p99 of 560 ms. The table's figures include them.

**The three faults** were `--aim --faults pause-log,kill-program,lag --lag-program routing_c0_r00`. Each row is of the writes that were due between the fault's start and the recovery.

| fault | diffs: p99 | longest | longest write | caught up, after its end |
|---|---|---|---|---|
| the cut log's leader is paused for 5 s | 299 ms | 312 ms | 264 ms | at once |
| both copies of an arm stop for 30 s | 29.4 s | 30.2 s | 76 ms | 1.2 s |
| the same, for streams that do not depend on it | 19 ms | 50 ms | | |
| a copy of the busiest program is killed, and kept down for 5 s | 153 ms | 165 ms | 21 ms | 0.1 s |

By the servers' own messages, the paused one did lead the cut log, and another was elected 183 ms later. The aim of 250 ms for a diff is missed.
Downstream of the stopped arm, no node grew by more than 15.3 MiB, and all together by 177 MiB.
This run's p99 outside its faults is five times that of the healthy run below. Those seconds include the old leader's taking the cut log back and the killed copy's return, but the cause was not traced.

## The first version

One pair on the second machine: the reference for 20 s without a storm, with seed 91451 and `--batch 1`. The oracle was not asked, and every other check held.

| | 120aab13 | 8f10e1f7 |
|---|---|---|
| withheld, CPU s | 0.4 | 0.5 |
| diffs: median, ms | 260 | 12.3 |
| p99 | 669 | 23.8 |
| longest | 827 | 40.5 |
| writes: median; p99 | 53; 262 | 3.5; 8.9 |
| cores | 22.7 | 15.5 |
| peak memory, MiB | 13,199 | 5,445 |
