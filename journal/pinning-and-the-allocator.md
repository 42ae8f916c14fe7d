# Programs are pinned again, and huge ones leave the C library's lock

## The problem
[In turn with 0eeeddd](in-turn-with-0eeeddd.md) on an EPYC, the build with batches had a worse p99 on more cores, and a slower deep storm. The changes behind it
had been judged on a Xeon, where waking a core is cheaper.

## Pinning
One binary with a switch for each suspect, on an idle EPYC of 32 cores. Scale 1, one producer a source with `--batch 1000`, 10 s, every check but the oracle's.
Each row is one run. The last column is the time for which the virtual processors waited for real ones during the traffic.

| | median | p99 | cores | of which programs | stolen |
|---|---|---|---|---|---|
| not pinned, without the run-up | 34.2 ms | 56.8 ms | 7.38 | 3.70 | 0.4 s |
| not pinned, with the run-up and `SCHED_BATCH` | 34.6 | 54.7 | 8.11 | 3.89 | 17 s |
| the same, pinned to 12 cores and the standbys to 4 | 31.6 | 40.6 | 6.96 | 3.27 | 0.4 s |
| that again, under `perf` | 31.3 | 38.8 | 7.00 | 3.26 | 0.1 s |
| on 8 and 3 cores, without randomised addresses, with two shards and two gateways | 32.9 | 41.1 | 6.15 | 2.70 | 0.1 s |

- **Pinning comes back** (`runtime/src/process/affinity.rs`). It [had gone](wake-ups-again.md) for a gain of 5% on the Xeon. Here it takes more than a quarter off the p99, and a ninth off
  the programs' CPU. It now leaves alone an affinity that the operator has set.
- **The run-up stays out.** Unpinned, it showed no gain here either. It was not tried apart from pinning.
- **The last row was not taken.** Scale 8 needs four gateways, and the addresses [stay random](memory.md#the-last-input). Even so it is four times the peer's CPU.

## Where the CPU goes
Thousandths of a core in the pinned run, by samples of the whole machine:

| | in all | in the kernel | the largest parts |
|---|---|---|---|
| first copies of programs | 2,344 | 543 | waking and being woken 325, joins 200, the allocator 190 |
| their standbys | 959 | 147 | joins 142 |
| log servers | 1,440 | 632 | waking and being woken 285, the sources' rows 110 |
| gateways | 1,215 | 569 | waking and being woken 250 |
| query evaluators, first copies and standbys | 572 and 335 | 54 and 22 | none above 40 |

A standby does the same work on the rows as a first copy, for a sixth of the cuts. So about 1.5 of the first copies' cores are the price of 57 cuts a second, where the peer takes ten steps.
The aim of 3.5 times the peer is 5.2 cores. Servers, evaluators and standbys alone take 4.5, and the first copies need about 0.8 for their rows, so no saving on their wake-ups reaches it. Two designs were weighed and not built:

- **Not waking a program whose sources have not moved.** At this pace [most sources move in each cut](the-run-up.md#wrong-guesses), and the cuts that it would skip are the cheapest.
- **Many programs in one process.** It would save most wake-ups and 1.1 GiB, and lose what a process gives: a program that fails, pauses or outgrows its memory does so alone.

## The allocator
[To save memory](memory.md), programs took their small blocks from the C library, which has one heap behind one lock, and a storm's sixteen threads share it.
The first cure gave mimalloc to all but the main thread of any program that had needed a block of 512 KiB. The deep storm then took 1.7 and 2.2 s with eight threads, and 1.6 and 2.0 s
with sixteen, a lower priority and no memory given back, where 0eeeddd took 2.8 and 3.7 s. But the peak without a storm was 6.4 to 7.2 GiB, in six runs.
So the threshold is now a block of 32 MiB, which in the reference workload only the programs on the storm's way need.

A pool of eight threads, which was not started on a full host, was dropped on those two runs.
A program also forgets the layout once it knows its inputs.

## Huge pages
Single runs of the deep storm with both changes (3e76d41), on one machine and one workload:

| | storm / restore | other tenants' p99 | cores | peak MiB | stolen |
|---|---|---|---|---|---|
| as it was | 1.65 / 2.61 s | 101 ms | 11.1 | 6,465 | 1 s |
| transparent huge pages for all of mimalloc's memory | 1.56 / 1.82 s | 67 ms | 10.3 | 7,681 | 1 s |
| mimalloc gives memory back after 0.1 s and not 4 | 1.71 / 2.54 s | 125 ms | 11.3 | 6,883 | 15 s |

In the storm's profile, finding rows in large tables is up to a fifth of each program's time, and the kernel a quarter. So a node that has needed a block of 32 MiB now asks for huge pages
for its blocks of 4 MiB or more, and the hundreds of small ones pay nothing. They had been [refused before](parallel-writes.md#wrong-guesses), on a machine where touching one was slow.
**A wrong guess** was that the peak is memory which mimalloc has yet to give back: the last row has no lower one.

[The runs in turn with 0eeeddd](in-turn-again.md) have the result.

## What they cost in memory
The peak at scale 1 had risen from f2a1bee's 5.2 to 5.8 GiB to 6.4 to 6.7. These are single runs of d8a8f00 with a switch for each suspect, on one workload with one producer a source, from the start to
four seconds into the traffic. The machine was otherwise idle, except for the end of the last run, whose load was slower. MiB that no file backs, sampled about three times a second.

| | the peak | of which programs | the sum of each process's own peak | of which the upper programs | and the evaluators | in the traffic |
|---|---|---|---|---|---|---|
| as it is | 6,709 | 4,647 | 9,262 | 4,901 | 1,619 | 4,954 |
| without huge pages | 6,714 | 4,664 | 9,140 | 4,872 | 1,574 | 4,939 |
| without mimalloc for a huge program's threads | 6,165 | 4,110 | 8,030 | 3,746 | 1,596 | 4,951 |
| without either | 6,210 | 4,127 | 8,085 | 3,714 | 1,659 | 4,907 |
| f2a1bee | 5,539 | 3,647 | 7,459 | 3,504 | 1,286 | 5,011 |

The upper programs are the copies of `lateral`, `zone`, `crosscheck`, `exposure`, `posture` and `quarantine`.

- **Under traffic nothing has grown:** it is 4.8 GiB. The peak lasts a few seconds, at the end of the first load.
- **The allocator's change is 0.5 GiB of the peak.** The first load is a storm for the largest programs, whose threads then fill mimalloc's pages beside the C library's heap. On a busy machine `posture_c0` peaked at 390 MiB
  where it had at 240, and kept 86 either way.
- **The evaluators' own peaks are 0.3 GiB higher,** and the upper programs' another 0.2. Which change did that was not found.
- **The peak depends on how many of those peaks coincide.** On a busy machine the same build had 5,820 MiB, and f2a1bee 5,272.
- **Wrong guesses.** Huge pages cost nothing. Neither does the catalog: a program drops it once it has started, and the 600 lower programs hold 6% less than at f2a1bee. Unpacking it is probably what takes
  0.8 GiB in all for a few seconds, before any row has come.

**Nothing was changed.** The half GiB is the price of the deep storm's time, and the peak would miss 5 GiB without it too. Keeping a program with the C library until it has loaded would get it back,
for a slower load, which is also how a copy recovers. That was not tried.
