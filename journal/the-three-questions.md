# Three questions for real machines

## Is anything lost when all hosts lose power, and one stays dead?
A kill on one machine keeps the page cache, so it cannot show a missing sync. The simulation drops unsynced writes, but of a disk of its own. The last real trial was [of 0.2](many-machines.md#loss-of-power), before the write-ahead log's notes, images and sleeping logs.
Three hosts and a machine of clients are the fewest that answer it.

**No.** The build was f1daa300, and the workload the reference at scale 0.1, for 110 s. A loss of power kills the processes without closing their connections, and drops what was not synced.
One host was cut off for 6 s, so that only the other two had the latest writes. Then all three lost power, and one of those two never came back. So one disk was left with those writes.
The two that returned waited, and `status` named the third and said to start an empty machine under its name. That was done 23 s after the blackout. Half a minute later all three lost power again.

| | acknowledged writes | lost | |
|---|---|---|---|
| as above | 102,783 | **0** | every check held, with the oracle's; the longest diff took 35 s |
| one blackout, with syncs made to do nothing by a preloaded library | 102,783 | 22,857 | so the trial can fail |

Each is one run. The log servers had no folder in memory for [their notes](resuming-by-a-note.md), which a blackout would have erased anyway.

## Do storms arrive within 2 s on hosts of two cores, and is the p99 under 60 ms on 102 of them?
One machine's 32 cores are shared by all its hosts, and a packet costs it little. The aim is stated for 102 hosts, and was [last timed](small-hosts-with-one-clock.md) with 0.6.0.

**No, to both.** The reference at scale 1 with its storm, for 40 s, on 102 hosts in three zones, with three machines of clients. Clocks were set before each run. The build was f1daa300, with one cut in 16 traced.
The oracle was left out. Every other check held, but for that of 2 s in the third and fourth runs. The rows are in the order of the runs.

| | seed | median | p99 | writes' p99 | storm | restore | cores | withheld |
|---|---|---|---|---|---|---|---|---|
| defaults | 85101 | 103 ms | 264 ms | 89 ms | 2.7 s | 3.8 s | 53.7 | 10.1 |
| `--wait 20ms` | 85101 | 110 | 271 | 97 | 2.4 | 4.2 | | |
| 24 log servers and 15 gateways | 85102 | 158 | 644 | 150 | 3.1 | 5.2 | 65.4 | 15.8 |
| 0.7.0, in a build with debug assertions | 85102 | 138 | 398 | 78 | 4.3 | 6.6 | 61.6 | 9.3 |
| defaults | 85102 | 103 | 250 | 67 | 2.6 | 3.9 | 51.8 | 8.9 |

That is slower than 0.6.0 was on other such machines, at 61 and 163 ms. The run of 0.7.0 suggests that the machines are the cause, but its build was handicapped, so it does not prove a gain.

In the first run:
- **Half of the wait is before the cut.** A write took 20 ms at the median, but a diff counts from its cut's oldest write, which had waited 47. So the slowest of 140 writes sets the median diff.
  The log servers' hosts used 1.25 of their two cores, over half of it for packets. Twice as many log servers took the median write to 14 ms, and lost more than that to hosts that were short of a core.
- **The other half is 43 ms from the cut to the client:** 10 for the cut's commit, 20 through the programs, and 10 to 17 until the evaluators have heard of all views. Turns took under 1 ms of that. A message took 3 ms, and one through a relay 7.
- **A faster pace gains nothing,** as the second run shows.
- **The deep storm is four steps in series,** each on one host of two cores: 1.2, 0.6, 0.7 and 1.2 s in the restore. To meet 2 s, rows would have to flow on while a step runs, or each step be divided among hosts, as `workers` does on request.

## Does the full size hold its times beside 50,000 reads a second, while a host is destroyed and a zone is lost?
One machine has neither the disk for it nor a network. [The last run](where-the-time-goes.md#the-second-table) had no reads, and no such faults.

**No.** `estate` at scale 5 for 420 s, seed 85201, on 15 hosts of four cores as in that run. The build was 413c623e, and `bench/readers` ran on two further machines. This is one run.
Every check held, and the oracle judged 114 tenants, who own 8 million facts. Nobody acted, but to start an empty machine under the destroyed host's name, and to start the killed hosts. Memory peaked at 82 GiB.

| seconds | | diffs: median | p99 | longest |
|---|---|---|---|---|
| 0 to 38 | no reads | 614 ms | 2.0 s | 2.5 s |
| 60 to 100 | reads, from here until 343 | 885 ms | 4.3 s | 5.2 s |
| 105; 262 | the storm; its restore | | | 7.3 s; 6.4 s |
| 139 to 204 | a host is destroyed at 140, and its nodes move | 889 ms | 5.1 s | 11.5 s |
| 300 to 345 | a zone is cut off from all, clients too, for 22 s | 1.3 s | 23 s | 28 s |
| 386 | all hosts are killed | | | 97 s |

- **The reads reached about 28,000 a second,** with a median of 0.75 s. Each of 25,000 readers waited for its answer, and a fresh read takes as long as a diff. They added 3 cores at the gateways, 1.5 at the evaluators and 2 for packets.
- **The cut log was slow.** A cut's commit took 67 ms, where it had taken 18. Its followers were the last in most phases, and their servers were the busiest nodes. They also have the registry, which had taken 1.6 million queries by the end.
  The machines' hosts withheld 7.6 cores, where they had withheld 3.0.
- **After the kill, the registry had a leader only 38 s after the start,** and the programs went on from their images in that very second. Two of its replicas had been killed while they wrote a snapshot, and so replayed from an earlier one.
  The longest diff had been waiting for some 10 s before the kill, for a reason that was not traced.

## Is that the build, or the machines?
The wait without reads is three to four times that of the last run. Since then the pace, the throttles and the writing of streams have changed. Only the same machines, in turn, can tell those from a worse day.

The stand-in was scale 1 at five times its speed, for 30 s, with seed 85401, on 15 further hosts. The oracle was left out, and every other check held. In the order of the runs:

| build | median | p99 | cores withheld |
|---|---|---|---|
| 413c623e | 338 ms | 971 ms | 8.5 |
| f1daa300, from before those changes | 261 | 585 | 6.6 |
| 413c623e | 351 | 1,010 | 8.2 |
| f1daa300 | 420 | 1,380 | 9.8 |

**The wait follows what is withheld, whichever the build:** the four runs have one order by both. So the machines explain much of it, and two runs each show no loss from the changes. They cannot exclude a small one, or one that needs a million queries.
It also shows what to mend next. Every cut needs every host, so a cluster with a quarter of its cores idle is as slow as its most starved host.
