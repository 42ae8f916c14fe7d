# Why `ledger` is slow outside its storms

## The problem
[In turn with 0.5.0](the-storms-in-turn-with-0.5.md), `ledger` had a median of 250 ms and a p99 of 961 ms outside its storms, against 145 and 686. The reference workload has 15 and 30.

## Where the time goes
A script printed each second of a run: its waits, and for each kind of thread the cores that it had and those that it waited for. All runs are at scale 1 with `--batch 1000`, on virtual machines of 32 cores, without the oracle.
Every check held, but for that of 2 s where a run is marked *. Times are in ms.

| calm traffic, a cut every 10 ms | cores | waited for |
|---|---|---|
| the audit's own clients | 7.7 | 6.8 |
| evaluators; their standbys | 3.3; 2.3 | 1.0; 3.0 |
| programs; their standbys; relays | 3.3; 1.4; 0.6 | 18; 19; 0.2 |
| HTTP threads; the gateways' roles | 2.8; 0.7 | 3.4; 1.4 |
| log servers | 2.5 | 1.6 |

1. **The machine is full.** Threads queue once about 25 cores are busy, though the kernel still counts six as idle. A third of that is the audit's Python, which sends 35,000 requests a second. Its own timers were 26 ms late at the p99.
   A diff is timed from the oldest write of its cut, so the slowest of hundreds of writes sets the median. None of this was taken out of any figure.
2. **The HTTP threads were always runnable.** There were six or seven in all.
3. **The pace came ten seconds late.** It was 3 ms in the first seconds, 6 in the storm, and 63 once the restore was over.
4. **Standby evaluators took ten cores,** two to four seconds after each storm, when their deferral ran out. In one such second the median went from 106 to 284.
   Their niceness did not help: it divides one core, and they had cores to themselves while the others queued.

## The pace
Fixed, and changed within one run. Each figure is of about four seconds: the median, and the p99.

| pace | `ledger` | with its burst | reference | reference on 8 cores |
|---|---|---|---|---|
| 3 ms | | | 11.5, 21 | |
| 4.6 or 5 | 97, 189 | 126, 394 | 14.8, 28; 15.4, 29; 13.6, 2,300 | |
| 7 or 10 | 82, 155 | 115, 396 | 16.3, 27 | |
| 20 | 66, 114 | 68, 276 | | 146, 274; 145, 347 |
| 40 | | | | 113, 205 |
| 72 | | | | 135, 246 |

So a machine with spare cores wants more cuts than it got, and a full one far fewer. The p99 of 2,300 was one stall, 33 s into the run, in which writes were answered as usual. **Its cause was not found.**

[The old rule](adaptive-pace.md) added up the shares of time for which the stages waited, and grew the interval while the sum was over 0.75. But a server that is woken 12,000 times a second waits a third of the time on an idle machine, whatever the pace.
The quiet reference had a sum of about 0.74, and on 15 hosts that were 40% idle the interval ran away to 287 ms.

The rule now goes by **the wait for each wake-up,** summed over the hops of a write. That is a time, so the interval follows from it directly: the shortest, plus four times what the wait exceeds that by.
The leader also measures its own wait ten times a second. The shortest interval on one host falls from 2 to 1.3 µs an input, which costs the reference about 0.7 cores.

## Each change
`ledger --storm`, 16 s, single runs in this order on two machines. *Withheld* is the CPU seconds that the host kept from a run, or from two.

| | median | p99 | storm | restore | withheld |
|---|---|---|---|---|---|
| [forked programs](forked-programs.md), the old rule* | 189 | 520 | 2,770 | 2,290 | 5 |
| and at least 100 ms times the leader's own share of waiting | 130 | 556 | 1,650 | 1,640 | 3 |
| and eight shards, huge pages and short time slices for servers* | 197 | 730 | 2,740 | 1,650 | 3 |
| *the second machine:* an interval of 1.3 times the wait* | 479 | 1,190 | 3,230 | 3,010 | 263 |
| a: six HTTP threads for each gateway* | 458 | 1,190 | 2,800 | 1,580 | |
| b: 3.3 times the wait* | 354 | 1,670 | 1,640 | 3,410 | 372 |
| c: standbys' jobs under `SCHED_IDLE`* | 764 | 1,550 | 4,880 | 3,300 | |
| d: standbys catch up with one worker | 382 | 800 | 2,550 | 2,150 | 17 |
| a, b and c* | 319 | 1,190 | 2,010 | 2,030 | |
| **a, b and d** | 152 | 454 | 1,610 | 1,240 | 10 |
| none of them, again | 228 | 634 | 1,960 | 1,630 | |

**The host's noise hid what a, b and d gain by themselves,** and c had no fair trial. Only the last two rows compare. Within a run, the seconds of the standbys' work had 3.4 times the calm median with none of them, 1.9 times with d, and 1.2 with all three.
The price of d is that a standby lags for up to eight seconds longer, unless it is read. A plain factor of 3.3 would have slowed the quiet reference, hence the allowance in the rule.
The switches and the script are in 3f5ffd40, which df5045ee removes.

## Scheduling
Changed within one run, as the pace was.

| | before | after | |
|---|---|---|---|
| `SCHED_BATCH` for programs on 8 cores | 146, 274; 145, 347 | 122, 206 | kept, for any crowded host |
| time slices of 0.3 ms for servers: 8 cores | the same | 262, 484 | |
| the same: `ledger` | 82, 155 | 105, 234 | |
| no program pinned: `ledger` | the same | 81, 165 | |
| relays pinned with their programs: reference | 14.0, 23 | 13.3, 24 | |

## The result
One run of c374fc20, with a new seed and 10 CPU seconds withheld, had **a median of 196 and a p99 of 445** outside the storms, which took 1,920 and 1,770. That build also has a faster engine.
The run of 0.5.0 after it was ended for want of time, so this is not in turn. Against that version's earlier 145 and 686, the p99 is better and the median is still worse.

Four clusters shared one machine, on eight cores each, with 14 s of the reference workload:

| | median | p99 | writes' median | cuts a second |
|---|---|---|---|---|
| 0.5.0 | 355; 360 | 778; 1,060 | 101; 106 | 21; 22 |
| c374fc20 | **551; 500** | 883; 795 | 170; 148 | 14; 14 |

So there the new build was worse at the median. Its interval was probably at its bound of 92 ms, beyond the best of the fixed paces above. The bound is now 16 times the shortest, or 48 ms. **That was not timed.**

## Wrong guesses
- **That one thread of the evaluators was the limit.** Theirs were 60% busy, and eight shards were no better.
- **That servers should preempt.** On a full machine every step towards less preemption gained, and every step towards more lost.
- **That a profile would show a hot spot.** An evaluator's small commit, a write at a log and a request at a gateway are each spread over dozens of cache misses.
