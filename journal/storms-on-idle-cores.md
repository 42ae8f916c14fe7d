# Storms on idle cores

## Where the time goes
A temporary build noted each stage that took 2 ms or more, and `perf` sampled all nodes. All runs are at scale 1 with `--batch 1000`, without the oracle, on 32 virtual cores (EPYC) that also ran the clients.
The traced build was 35902085 with the fix of bug 552. These are two runs of the deep storm, in ms after the write was due.

| the stage has ended | storm | restore | limit on one core, storm / restore |
|---|---|---|---|
| `lateral`'s recursion | 379, 339 | 461, 356 | 50 / 100 |
| its last row made | 507, 460 | 567, 465 | 40 / 40 |
| `zone`'s | 658, 620 | 847, 753 | 45 / 70 |
| `exposure`'s | 824, 779 | 1,106, 1,044 | 30 / 70 |
| the tenant has counted its view | 961, 911 | 1,447, 1,178 | 20 / 45 |
| its diff is encoded | 1,040, 1,009 | 1,742, 1,389 | 20 / 45 |
| the audit has the last byte of 86 MB | 1,340, 1,470 | 2,150, 1,750 | 45 / 45 |

The limits are [the earlier estimates](the-timeline-of-a-storm.md#the-deep-storm), and add up to 250 and 415 ms. One thread is at work in each stage, while half the cores are idle. The profile is flat: a dozen passes of 5 to 30 ns a row.
The last 300 to 460 ms were not traced. The audit's copies and searches of that event take 150 ms by themselves, without a socket, and its process reads other streams too. So the earlier 0.1 s for it was too low.

`ledger` lacks cores instead, and has three waits that are not for its own work.

1. The tasks spent 4 to 7 s, a sixth of their time, in recording their interests, for 0.3 s of CPU. The holder of a stripe's lock waited for a core, and all workers queued behind it.
2. A tenant that divided a task slept until the pool's threads had woken and done it. The largest tenant's summaries or routing took 260 to 430 ms that way.
3. The standbys' deferral ended 2 to 4 s after the storm began, just before its restore. In one restore they took 23 CPU seconds, and the first copies 25.

In `freight`, the storm's path is three programs of the largest depot. Its large write spends 1,000 of 1,170 ms in the log servers.

## What was built

| | |
|---|---|
| **The caller works too.** | It takes tasks from one queue, as do the pool's threads once they have woken. |
| **No task waits for a stripe.** | It leaves its changes to the next holder of the lock. |
| **Threads from a step's first turn,** eight of them, unless the node is an unread standby | Also for the passes that begin and end a round. Cores count as idle for 50 ms after they were seen so, since each cut wakes hundreds of programs for a moment. |
| **One tenant on threads** | It counts a large view in bulk, divides a join that records no read into lanes, and encodes its diff in sections. |
| **Late indexes** | A large step's new rows enter the indexes when a join could find them, or else after the result. |
| **A large commit comes after the result,** on a worker | It used to precede the result's last rows whenever another cut was queued, or else held up the thread that sends them. |
| **A second rest** | A standby that is catching up yields to new claims, for 1.5 s in all. |

Late indexes had been [weighed and dropped](the-timeline-of-a-storm.md#what-failed-or-was-not-built), as any small change of another table in the same cut would search the index. But the delta rule holds for any order of the atoms.
With the late table's first, the other joins see only its old rows. A join of the table with itself still needs the index at once.

## What each gains
One cluster played 20 deep storms and restores, 3 s apart, and changed its variant after each. The figures are from the start of the recursion until the tenant's task has ended, in ms, without the last three changes.
The first storm and the first restore, marked *, touch fresh memory. All got faster as the run went on, so the gains are no more than their noise.

| | storm | restore |
|---|---|---|
| as it was | 704, 773 | 1,306, 1,265 |
| the caller works too | 874*, 691 | 1,306, 1,251 |
| and 4 threads from the first turn, in programs and tenants | 737, 590 | 1,378, 1,234 |
| **and 8** | 707, 591 | 1,745*, 1,097 |
| and 16 | 648, 650 | 1,368, 1,299 |

With eight, the tenant's own part of the storm went from 136 and 161 ms to 100 and 92. Counting on threads takes over twice the CPU, and an index is still filled by one, which is why the restore gains so little.

One build then ran with the first four changes off and on, in turn. Last diffs, in ms:

| | off | on |
|---|---|---|
| `ledger`'s storm | 2,180, 1,620 | 1,270, 1,430 |
| the tasks' time in recording interests | 4,907, 3,879 | 604, 595 |
| its restore | 2,450, 2,110 | 2,120, 2,080 |
| `freight`'s storm; its large write; its restore (one run) | 1,210; 1,420; 1,600 | 1,040; 1,070; 975 |

## In turn with ce04d2c1
All seven changes, with a new seed. The last three were not timed by themselves. Runs marked * failed a check of the audit. Which was not printed; both had diffs that took over 2 s.

| the last diff, ms | before | after |
|---|---|---|
| the deep storm; its restore (one run) | 1,090; 1,470 | 801; 1,300 |
| the p99 of all diffs meanwhile | 689; 1,050 | 559; 938 |
| cores over that run | 11.7 | 12.8 |
| `ledger`'s storm | 2,850*, 1,620, 1,280 | 1,620, 1,600, 1,170* |
| its restore | 3,020*, 1,810, 2,400 | 1,870, 2,380, 2,610* |
| seconds that the host withheld from those | 2, 6, 1 | 9, 3, 19 |

**The deep storm met the aim of 1 s in that run, and its restore did not. For `ledger` no gain is shown,** and its restore misses the promised 2 s in two runs of three, before and after.
So the second rest was not the cure that I had guessed. Whether the extra core of the deep run is the threads' or noise was not looked into.

## What went wrong
- A query that ran out of `work` in a turn had done more of it on threads than on one. The verdict was the same, but not the usage. The limit is now looked at between turns either way.
- `a_runaway_that_is_sent_in_pieces_is_charged_to_its_tenant` failed with late indexes. Its runaway is a self-join's scan of 810,000 rows that it cannot see, and those were no longer in the index. A self-join now completes the index first, so such a program's work is as it was.
- A test compared the caller's CPU time with that of all threads. That share now depends on who gets a core, so the test counts the lanes' work.

## What is left
- **Hops still wait for whole cuts.** Evaluating the parts of a cut as they come would make the path the slowest hop, and not their sum. But a part is a state that no cut has: it may exceed a limit or overflow, and its rows must be taken back if its sender fails.
- **An evaluator stages a view only once it is whole.** The last hop sends for 60 to 100 ms, so no more than that could overlap.
- **[Every tenant waits for all producers of its views](tenants-and-producers.md).**
- **`ledger`'s calm traffic and its clients take 25 of the 32 cores.** Its storm needs about 10 CPU seconds of first copies, so 1 s is out of reach until one of the two shrinks.
- Not run: hosts of two cores, `estate`, the oracle at this size, and a kill during a second rest.
