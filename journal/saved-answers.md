# Saved answers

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

The rule is applied twice: to 4 GiB, for memory, and to a quarter of what the fullest disk has beyond its reserve. Only the leader knows the disks, and only the
state knows what has been promised. So the leader writes the room into the entry that asks for it, and each replica decides alike. Deciding at the leader would let 16 answers of each copy pass one check together.

Attacking that on paper found three holes, each of which has a test:
- A tenant could save and delete in turn, and take its share of what was left each time. So a dropped answer counts against the disk for twelve more seals, about a retention.
- A snapshot was written anew only for an eighth of its size in entries. A dropped answer would have stayed in it, and kept a full disk full.
- The disk can fill after room was given. So room for an answer's snapshot is kept from the moment it is promised, and each piece is let in on its own.

## A full disk
To give a query up at once would cost honest tenants their queries for a moment's full disk. To wait for ever would hold the floor, which may be what frees the disk.
So one step of the floor waits for 80 s in all, as for [diffs](query-budgets.md#diffs-that-fill-the-disk). The registry then gives the query up, unless the other copy has saved its answer meanwhile.

A disk that sources have filled can stay full, and refuses acknowledgements, so every cursor ages. Each tenant may therefore save 4 MiB out of the reserve. Its
acknowledgements have a ration too, a sixteenth of the reserve in each retention, after which the floor has taken them away. With the disks of 600 MiB, the large query now
reads as `409` after 87 s, no server stops, no round of the other tenant fails, and its own cursor resumes.

That was at first done on a disk that takes no piece at all, too. A check then left one replica of three 40 MiB: after 80 s every query with an acknowledged cursor was
given up, even one of a single row. So an answer that has not been begun is now neither logged nor judged on such a disk, and its 80 s do not run. The price is that the floor
stays until room is added, even if its rising would have made some.

## What is left
- Neither the 4 GiB nor the reserve has a flag. A compaction holds the answers in memory three times over.
- An answer is saved and fetched a page at a time, so between distant zones a large one takes minutes. The floor waits for the saving.
- An evaluator keeps an answer that it has fetched until the acknowledgement moves.
- The merged diff is made for the cut at the floor. If the floor has moved on when it is ready, the gateway no longer knows that cut and asks again, as far as reading the code tells. With 850 MiB
  and a retention of 3 s, the fetch took 4 s, but the diff came after a minute in one run, and not within three in another. Before this change it had not come after eight.
  The other tenant waited up to 1.3 s meanwhile, in a run under a tracer.
