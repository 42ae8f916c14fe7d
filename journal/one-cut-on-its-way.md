# One cut on its way

## The problem
On twelve real hosts the pace was far quicker than the waits. These are single runs of 30 s. The builds also differ in their placement, and the machines' hosts withheld 2 to 9 cores, which moves every wait.

| | by itself: cuts a second; median and p99, ms; cores | `--pace 100ms` |
|---|---|---|
| the reference | 36; 210 and 544; 21.0 | 11; 206 and 299; 17.3 |
| `ledger` | 23; 614 and 1,500; 27.1 | 12; 436 to 711 and 739 to 1,390; 25.6 |
| `freight` | 70 to 130; 120 to 129 and 233 to 261; 12.5 to 13.1 | 15; 168 and 204; 11.8 |

[The rule for queues](the-pace-of-a-full-machine.md#queues-that-are-not-for-cpu) was there for this, and failed in three ways.

1. It could not go beyond 16 times the shortest interval, which is 16 ms in a small network.
2. It ignored a lag of over four such intervals, as that of one overloaded program. So it turned itself off just when the queue was longest, and also when the evaluators themselves were behind, which pay for each tenant in each cut.
   On one machine that limit was about 200 ms for the reference. It may be why 0.8.0 was [slower than 0.7.0](the-release-of-0.8-in-turn.md) where the machine's host withheld CPU, which no run queue shows. That is inferred.
3. It aimed at two cuts on their way, and rested anywhere below three.

## What was built
The interval may grow to 150 ms in any network. A lag is ignored only if it is over four times that, and the evaluator says that it waits for a program. The aim is one cut on its way.
Where the way takes under 30 ms it is still two, so that a machine with cores to spare keeps the pace of `--wait`.

Where only distance delays the cuts of a loaded cluster, this adds up to 150 ms to a wait, and gains only CPU.

## What it gains
**No gain has been timed.** The last step, of one cut and not two, has run only in the simulation and beside faults. With the first two, the real hosts took 14 cuts a second for `ledger`, 22 for the reference and 69 for `freight`, in single runs on far worse machines.
So `freight`'s wait is mostly not on the way from a cut to the evaluators, which is all that this rule sees; that is inferred. On four shared cores `ledger` at 0.1 kept its 27 cuts a second.

The [later runs](twelve-hosts.md#what-stands-in-the-way) on real hosts show no gain of it either.

## Not built
- **Going by the slowest tenant.** After a wide storm the evaluators have their views seconds before their tenants have the diffs. But one costly query in most shards would then slow all.
- **A quicker reaction.** The rule needs three reports, so it misses a short storm. A pace that leapt in one would still be slow for seconds after it.
