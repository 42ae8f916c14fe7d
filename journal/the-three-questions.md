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
