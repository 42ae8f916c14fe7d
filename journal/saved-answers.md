# Saved answers

> **Partly replaced.** The shares of room gave way to [fixed quotas](quotas-and-the-low-watermark.md), and the rules for saving to [pins](pins.md).

## The problem
When the floor passes an acknowledged cursor, the answer there is saved in the registry. It was kept row by row, as rows of the registry's stream, and
on any disk. One tenant could so harm all others in two ways. Both were tried on real processes, with a retention of 3 s, while a second tenant
did a write, read its answer, and registered and deleted a query, over and over.

- **With log disks of 600 MiB, an answer of 190 MiB stopped all three log servers,** at each compaction anew. 432 of the other tenant's rounds failed in 30 s.
- **Dropping an answer** sorted and deleted all its rows in one entry, on the log server's loop. It wrote them to the stream in one cut, and every evaluator of the shard read
  that cut before the next. Each copy also kept every saved answer in memory, and loaded them all at a start.

## The options
1. **Delete the rows in bounded steps.** That needs a state between two acknowledgements, and somebody to drive it. The rows would still be on the disk three
   times, and in every evaluator. Not built.
2. **Pieces as rows of the stream.** Fewer rows, but a deletion must repeat its row, so the bytes stay. Not built.
3. **Keep the answer out of the stream.** The registry holds opaque pieces, and the stream one row that says so. An evaluator fetches the answer
   when a watch resumes there, which is rare. Dropping it is one small entry, and has no middle in which to crash. **Taken.**

Opaque pieces from two copies fit together only if both have the same bytes, so the rows are sorted, in the tenant's own turn. The registry takes only the next piece, and says
where to go on. A copy that comes second waits 200 ms, so an answer is logged about once, where it was logged by each copy.

## What was measured
Single runs on a machine that other work kept at a load of 13 to 67 on 32 cores, with all three log servers on one disk. A round of the other tenant takes
10 to 25 ms as a rule, and up to 70 ms with nothing else going on.

| | 190 MiB, before | after | 850 MiB, before | after |
|---|---|---|---|---|
| the longest round while it is saved | 135 ms | 93 ms | 366 ms | 205 ms |
| … while the log is compacted | 537 ms | 82 ms | 2,186 ms | 191 ms |
| … once the acknowledgement has moved | 3,234 ms | 113 ms | 8,493 ms, and one failed | 178 ms |
| CPU time of a log server's loop in the 30 to 44 s after that; a quiet one takes about 0.05 s a second | 2.8 s | 1.7 s | 8.4 s | 1.6 s |
| a log server's memory at most | 1,148 MiB | 605 MiB | 4,965 MiB | 2,371 MiB |
| its disk at most | 768 MiB | 378 MiB | 3,256 MiB | 1,568 MiB |

**A wrong guess** was that the stream was all. Without it, the compaction of 850 MiB still held the other tenant for 775 ms. A trace showed the write-ahead log's fsync waiting
300 ms behind the new snapshot's, and the loop taking 150 to 190 ms to close the old snapshot, which is when a removed file is freed. Snapshots are
now synced every 8 MiB, and old files are closed on another thread. That goes for the sources' logs too.

## Sharing the room
A saved answer is never taken back to make room, as its cursor was promised. So room must be left for those who come later. With a whole of 4 GiB, by arithmetic:

| a tenant may have | the first gets | tenants that take all they can, until the next gets less than 1 MiB |
|---|---|---|
| 2 GiB | 2 GiB | 2 |
| as much as it leaves | 2 GiB | 12 |
| as great a part of what it leaves as that is of the whole (**taken**) | 1.5 GiB | 66 |

The rule is applied twice: to 4 GiB, for memory, and to an eighth of the size of the smallest disk, up to 8 GiB. Only the leader knows the disks, and only the
state knows what has been promised. So the leader writes this allowance into the entry, and each replica decides alike. Deciding at the leader would let 16 answers of each copy pass one check together.

Attacking that on paper found three holes, each of which has a test:
- A tenant could save and delete in turn, and take its share of what was left each time. So a dropped answer counts against the disk for twelve more seals, about a retention.
- A snapshot was written anew only for an eighth of its size in entries. A dropped answer would have stayed in it, and kept a full disk full.
- The disk can fill after room was given. So room for an answer's snapshot is kept from the moment it is promised, and each piece is let in on its own.

## A full disk
**The first rule lost cursors.** It took the share of what the fullest disk had *free* beyond its reserve, with 4 MiB for each tenant in any case. An answer that found no room held
the floor for 80 s and then cost its query. Its tests passed, as they asserted just that. Two checks by others, on real processes and beside the build from before the rule, showed what it came to:
- With one replica of three left 40 MiB, every query with an acknowledged cursor was given up, even one of a single row. A first repair spared only a disk that took no piece at all.
- A source filled disks of 600 MiB in a few seconds. An offline tenant's 6 MiB found no room, though 145 MiB were free and a rising floor would have freed 450. All writes were
  refused for 80 s, and then the query was given up. The older build had recovered in 20 s and lost nothing. One replica left with 200 MiB cost that query too.

The mistake was to let one number answer two questions. They are now apart, and there is no clock:
- **May the tenant have it?** That goes by the disks' size and the other saved answers. If not, its query is given up at once, so it holds no floor.
- **Does it fit now?** It may use all but a quarter of the reserve. If it does not fit, it is not logged, and the floor waits. (It now also [leaves writes their room](#an-answer-that-fits-and-stops-the-writes).)

Waiting could last for ever if what only the floor can free had taken the answer's place. So writes leave room for the whole allowance, twice over: a quarter of the disk, up to 16 GiB.
Always to keep that much would refuse every write on a laptop with 10 GiB free. So no more is set aside than the logs and streams themselves take, which on a disk of their own comes to enough.

A full disk refuses acknowledgements too, so each tenant has a ration of them: a sixteenth of the reserve in each retention, after which the floor has taken them away.

## A simulation that failed
The simulation now saves answers in pieces. Its first setting cut 100 KB into pieces of 2 bytes, and seed 291 failed: the floor did not rise in time. The setting was then changed to at most 32 pieces.
Someone else rebuilt the first form, and found the saving going on at one piece a round trip. With 20 times the patience that seed passes, and with 30 times, 600 seeds do.

## What is left
- Neither the 4 GiB nor the reserve has a flag. A compaction holds the answers in memory three times over.
- An answer is saved and fetched a page at a time, so between distant zones a large one takes minutes. The floor waits for the saving.
- An evaluator keeps an answer that it has fetched until the acknowledgement moves.
- The merged diff is made for the cut at the floor. If the floor has moved on when it is ready, the gateway no longer knows that cut and asks again, as far as reading the code tells. With 850 MiB
  and a retention of 3 s, the fetch took 4 s, but the diff came after a minute in one run, and not within three in another. Before this change it had not come after eight.
  The other tenant waited up to 1.3 s meanwhile, in a run under a tracer.

## An answer that fits, and stops the writes
The next check left 900 MiB free on a disk of 4,000, and one tenant acknowledged 170 MiB. Every write was then refused, with 693 MiB free: the saved answer
had itself raised what is set aside for answers. A test had shown as much, and its workload had been changed to fit. It is back as it was.

Now nothing is set aside on account of the registry's own files. And while writes are taken, an answer waits unless its tenant would leave them as much as it has.
Giving the query up instead would let a disk that something else has filled cost a cursor, which was the first rule's fault. So the floor waits, and `/v1/status` says so.

That rule is too cautious: it counts what the tenant has saved already against room that is net of it. Just above the reserve, an answer of one row then waits, and
as no later seal comes, so do the dropped answers that would age. This is [not fixed](checks-and-their-runs.md#known-gaps).
