# Images: a restart costs what has changed

## The problem

Every start of a program evaluated all its input again. With ten million bids that took 22 s, where a peer that keeps its state on disk took 0.08 s.

## What is saved

| option | what a prototype showed, at ten million facts | |
|---|---|---|
| **the tables as they lie in memory,** read back whole | written in 0.3 to 1.0 s, and read in 0.25 to 1.1 s | chosen |
| the same, mapped | saves 0.1 to 0.2 s and skips the checksums. Steps are then two to three times slower | |
| only the pages that have changed | replacing 1% of the facts dirtied over 90% of them | |
| written by a forked child | a pause of 7 to 30 ms, steps three to ten times slower meanwhile, and the huge pages are lost | |
| compressed | 55% to 65% of the size, for more CPU than the write itself | |

The encoding is a small trait of our own. With serde, a large array would pass through a buffer on one thread. Here threads read it straight into its mapping. A macro names every field of a struct, so a new one cannot be forgotten.

Hash tables are saved as they are, so all processes of a cluster need one seed. It is derived from the secret, as the catalog is no secret from those who could choose colliding keys.

## How a restore meets the rest of a copy

The rules for gaps, permits and limits all assume that a copy starts at its stream's last cut. Replaying from the image's cut, and dropping what the stream has, would have let a step fail at a cut that was served long ago. So a restore is a phase before all that:
the tail is one transaction, whatever the tail lacks is fetched from the inputs as another, and the copy is then as if it had been paused at that cut.

- **The tail is not written at each cut.** That would be a system call for each, even an empty one. It is written in blocks, and whenever the floor rises, so the inputs still have the rest.
- **Any gap discards the image,** even one tenant's. Otherwise the image would have to say whose rows it lacks, and two copies may enter a gap at different cuts.
- **Any fatal error discards it too.** A copy that resumes in a history that a restore has undone stops at its first frame. With its image it would have come to the same point for ever.

## Who writes

The evaluator stands still while it is written. One rule covers both copies: a copy gives up, between two blocks of 256 KiB, once rows wait and a first copy reads it. Cuts without rows pass meanwhile, or an idle cluster's beat would end every attempt.
Each failure doubles the pause before the next.

Writing at SIGTERM was dropped: most restarts that matter are kills, and a planned one has the other copy to serve.

## A restart must still heal

| check | catches | costs |
|---|---|---|
| a checksum of each block, seeded by a label | damage, and an image of another cut, history, plan, build or seed | with the read |
| every row, index entry and text is found by its hash | a word or a text that has changed in memory | a pass at the restore |
| the outputs' digest equals the stream's | anything that shows in an output, and any mistake in the tail | a pass over both at the restore |
| [an audit](audits.md), soon after a restore and every 6 to 12 hours | counts and sums that show in no output; and a stream that is wrong | a load |

These were weighed and left:
- **Running digests of every table** would catch a flipped count at once, but add a hash to each derivation, and see no mistake of logic.
- **Deriving everything again before each write** costs half a load. Within 5% of the CPU, images would then be so rare that their tails took longer than a load.
- **Checking at the write** costs as much at every image as it now does at every restart, and would not cover the tail.

A digest that differs ends the process. That is louder than a quiet load, and lets the simulation tell a bug in the tail from an ordinary doubt.

## Figures

These are of `bench/restarts auction`, on a machine of 32 cores that had 60 to 200 other runnable threads. So trust the CPU seconds more than the waits. None is from a quiet machine, or was repeated three times in turn.

| | before | after |
|---|---|---|
| 2 million bids, both copies are killed, on three cores: the wait | 1.6 and 2.2 s | 0.44 s |
| the CPU of each copy for that | 1.3 and 1.4 s | 0.3 s |
| 10 million bids: an image | | 645 MiB |
| from a kill of all until a copy goes on from an image with no tail | | 1.1 to 1.2 s |
| the same with a tail of 4 million inserts | | 5 to 6.5 s |
| from a kill of all until the answer | 22 s, in an earlier measurement by another tool | 5.8, 7.4 and [15 s](handovers.md#the-logs-start) |

**The limit.** One thread reads 645 MiB from the page cache into fresh huge pages in 0.24 s, and writes them in 0.21 s. A restore takes four to five times that. How the rest divides among the checks and the B-tree of the interval index was not profiled.
From a disk of 500 MB/s the read alone would take 1.35 s, which was not measured.

**The aim of 5 s for a kill of all was missed.** Each log server takes 2.3 to 3 CPU seconds to index its rows again, on one thread, and the source has no leader before. A long tail cost more than was expected, so one that would take 2 s is now renewed without waiting for the minute.
An evaluator still loads its views, so a view of ten million rows gains little.

**The cost in calm traffic was not measured.** By construction a copy writes at most 16 MiB a second, which is under 1% of a core at the speed above. It also copies its input once more, into the tail. A program below 4 MiB does neither.
