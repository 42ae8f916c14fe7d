# A source's rows in files, and logs that start near the head

## The problem

The stress tools showed three things of 0.5.0 ([`bench/stress`](../bench/stress/README.md), single runs).

- A fact of 79 bytes took 163 bytes of memory at each replica, in hash sets of whole rows.
- A compaction replayed the log into a second state, and made two flat copies of that: from 1.7 to 5.7 GB at ten million facts, at all three replicas at once.
- The only snapshot was at the floor, so a start replayed the retention: 1.6 s when young, and 30 s after 20 million changes.

## The store

A prototype outside a cluster compared these, with 20 million rows of 60 bytes and Zipf replacements.

| | memory, bytes a row | µs a change, warm | longest pause, ms | runs on the simulated disk |
|---|---|---|---|---|
| hash sets | 150 | 1.5 | 99 | yes |
| fjall 3.1, untuned | 27 | 12 | 445 | no |
| redb 5.0 | 18 | 30 | 4,400 | no |
| LMDB | 27 | 23 | 4,600 | no |
| **files that only grow, under a hash index** | 13 | 2.1 | 8 | yes |

The snapshot at the floor is a state of ten minutes ago, which must outlast restarts. With files that never change, such a state is a list of lengths and live bits.

These were decided by reasoning, unless a figure is given.

| question | chosen | rejected, and why |
|---|---|---|
| rows in a block | 16, or 1 KiB | 64, as in the prototype: every lookup reads and checks its block |
| files | for each source, with a table's number in each record | for each relation: `clear` would be free, but a thousand tables would cost a thousand fsyncs a checkpoint |
| who writes | the applier, on another thread, each 256 KiB | the checkpoint, as with a memtable: 61 logs would hold hundreds of MB, and a held source takes no checkpoints |
| a full disk | rows stay in memory | ending the process: an upgrade would then need room that 0.5.0 did not |
| cold rows | a read that must not wait (`RWF_NOWAIT`); on a miss the task goes to another thread | all tasks on another thread: a hand-over for every write |
| old snapshots | stay the log's snapshot until a checkpoint replaces them | rewriting them at the upgrade: one more thing to interrupt |
| the registry and the cut log | still compact by a replay | they have no rows to share, and a copy of the registry would hold up its thread |

**Backups.** Every replica used to give the same bytes, so a new leader went on at an offset. Now their rows lie in different orders. A canonical order takes an external sort, and so room on a disk that may be full, or a random read for each row.
Instead a log's first page voids its earlier ones, and a new leader begins that log again.

**The index and the allocator.** A slot has 8 bytes and parts are 68 to 85% full, so 10.5 bytes a row were expected, and one table of ten million rows came close. With many tables it did not.
The index alone, with 20 million rows in 120 uneven tables filled by 12 threads, one run each:

| | resident bytes a row | CPU s |
|---|---|---|
| 256 arrays a table | 14.1 | 3.3 |
| 64 arrays | 14.3 | 3.2 |
| 256 arrays in pages of 4 KiB | 12.6 | 3.9 |
| **in pages of 1 KiB** | **11.9** | 3.5 |

## Starting near the head

A checkpoint is taken after 4 to 8 MiB of entries, or within a minute. It is of use only if the stream has passed it, since a stream needs the effects of every later entry. So it names a cut that has all its entries, and a start takes the latest that its stream covers.
Each checkpoint keeps the files that the cleaner has emptied since, so only about four to a retention are kept. The plan had ten.

- **Positions.** The index had an item for each batch, too many to save with each checkpoint. It now has one for each 64 KiB, and a read walks from there.
- **The archive.** Footers on closed segments were the plan, but each of 61 logs has an open segment of up to 64 MiB. One small index for each source covers that too. Its price is that damage in old entries is found after the start, by a scrub.
  The scrub first began at once, and had read nearly the whole archive before the first write was answered. It now waits for ten seconds.
- **Not done:** a start still follows every cut from the floor, and replays the cut log and the registry. It also reads about 20 bytes for each 64 KiB of retained entries, and keeps about 60 in memory.

## Holds and `clear`

With the rows on disk, a transaction's effects were the next largest thing. Keeping only their ids does not do, since a row that is cleared and inserted again has two, and must be in no delta. They are spilled in 256 partitions by hash, and the cut is published partition by partition.

## Figures

All are single runs. Those of 0.5.0 are earlier ones, not taken in turn. The first six rows are from a quiet machine of 32 cores, before the index had pages, and include the changes to streams and to the engine of that day.

| | before | after | aim |
|---|---|---|---|
| `facts --facts 10000000 --retention 60s --rates 20000`, 105 s: p99 and longest wait of diffs | 378 to 732 ms; 1.7 s | 15.6 ms; 78 ms | 50 ms; 250 ms |
| the next 105 s, with the files of rows dropped from the page cache each second | | 18.8 ms; 118 ms | |
| a replica's memory there, at rest and at its peak | 1.7 and 5.7 GB | 0.17 and 0.33 GB | |
| `facts --narrow --kill log-1,log-2,log-0`: young; after 18 million changes | 1.6 s; 30 s (3 cores) | 1.14, 1.13, 1.13 s; 1.38, 1.47, 1.45 s | 1.5 times |
| `estate` at scale 1, all log servers: peak, and after the load | 21 GiB | **3.4 and 2.8 GiB** | 2 GiB |
| its load | 36 s | **42 s** | 20 s |
| 100,000 facts, restart when young and after 620 s at 2,000 changes/s, on a busy machine | | 1.14 to 1.15 s; 1.28 to 1.36 s | 1.5 times |
| two held transactions of 2 million rows, the second with `clear`: a replica's peak, and its CPU | 805 to 821 MB, 9.6 s | 165 to 178 MB, 7.3 s | |
| a backup of those: the leader's CPU | 4.9 s | 0.6 s | |

Memory is the resident set, without the page cache. The files of rows take 1 to 1.5 times the rows' size there if it has room, and the second row shows what it costs if it has none. The disk below may have had a cache of its own.

**Both aims for `estate` are missed.** By estimate the indexes were 1.6 GiB of the 2.8, and the registry's 200,000 queries 0.4. Pages should save a quarter of a GiB. The rest is not accounted for, nor is the load's time.
In a load of `facts` on a busy machine, a row cost a replica 1.5 µs, a third of that on the role's thread, which all 61 logs of a server share. The profile was flat.

**The disk is only a little smaller.** Archives are compressed by LZ4, which takes 4% of a server's CPU. But a new row is now also in the heap, and old checkpoints keep what the cleaner has emptied.
After 18 million changes a replica had grown by 2.3 GB, or about 130 bytes a change against 164. In a run of 2.4 million it was about 150, and after three restarts the first had grown to about 155 as well.

## Wrong guesses

- *A start may remove what it cannot use, as it always has.* A tester damaged old entries of the one replica that had the last writes, and its start removed later checkpoints that were whole (bug 269). One missing file of rows removed all the others.
  Such files are now set aside until the replica has caught up, and `recover` goes on from the latest whole checkpoint. It still cannot join the undamaged rows of three replicas that are each damaged elsewhere.

## Tests

`heap/tests.rs` runs the store against maps, with torn writes, failed syncs, full disks and damage, and with a loss of power at every operation. `logs/checkpoints.rs` has whole servers. The simulation's `cramped` form makes blocks, segments and spills tiny:
950 seeds of `--feeds` passed, 200 of them with spills.
