# Bursts of diffs

## The problem

One change to 400,000 answers took 4.7 s, where 0.5.0 had taken about 3, and 200,000 diffs a second never settled. The evaluator's main thread spent 9 µs on each diff of that burst.

- **Half was reading the disk.** A diff of one replaced row was two entries, each charged 192 bytes beyond its rows. So 350,000 filled the room for a burst, and were flushed. Watches ask for them at random,
  and a run cached one page of its index, so each diff decoded 512 pointers anew. A flush also took a query's newest entries with its oldest: a watch that fell behind became slower, and stayed behind.
- **A quarter was cache misses,** each waiting for the last: a B-tree of queries, eight lookups in the history, and the index of watches.
- **All of a task's diffs were published in one call.** The gateways took that silence for a stall, and moved their watches to the other copy, which was about to do the same.
- **Groups that join a public view ran one after the other,** because a dry run was refused for any join with a table of the query's own, and a group's constants are one.

**The roofline.** A diff must find its query, its queue and its watch, and be read once more to be sent. That is about ten misses: 2 µs one after the other, and 0.2 µs if they overlap. Its fresh memory takes 0.15 µs more.

## The options

| option | |
|---|---|
| more room for a burst | It only moves the cliff. |
| serve current watches straight from the task | A second path, which leaves the slow one to those who lag. |
| one log of all diffs in memory, chained by query | One slow reader pins whole segments, and a quota frees nothing. Not built. |
| a slot for each query, in place of the lookups | 100 bytes more for each idle query. Not built. |
| **one entry of 64 bytes for a short diff; batches with prefetch; the oldest flushed first; publishing in slices** | chosen |

Slices needed nothing new: a fork already puts diffs into the history ahead of its tenant's cut. A skip and the end of a gap are still published at once, as their diffs stand for many cuts.

**A slip.** The size of a short diff was not shrunk in the cramped build, where it then exceeded a piece. Two tests that decode each piece alone failed there.

## Shards

One evaluator now carries about 230,000 diffs a second of 1,000 tenants. Each diff is then an event of its own, and each task has a handful, so batches are short.
Four shards carry 300,000 with room to spare, so a tiny network now gets one for each 8 cores, up to four. That costs up to six more processes of 17 MB, and as many copies of the public views.
To reshard by measured load would spare those, but it doubles the work just when an evaluator is behind.

## Figures

`subscribers`, on 32 quiet cores, with phases of 4 s. No event was wrong. The first two rows are three runs in turn with 3bf7f07c, with `--queries 100000 --streams 10000 --readers 5 --children 8`.

| | before | after | the aim |
|---|---|---|---|
| one shard: p99 at 100,000 diffs/s | 45, 26, 26 ms | 23, 26, 30 | |
| at 300,000 | not settled 10 s later, three times | 1.5, 1.5, 6.7 s | |
| four shards, now the default there, at 300,000 | | 48, 42, 45 ms | 100 |
| the same for one tenant, and so on one evaluator (one run) | | 40 ms | 100 |
| one change to a million answers of 10,000 tenants, on one shard: the last diff | | 1.28, 1.10, 0.99 s in one cluster | 1.5 |
| the same of one tenant | | 2.08, 1.26, 1.32 s in one cluster | 1.5 |
| a copy with the 10,000 tenants is whole again (one run) | | 5.2 s | 10 |
| 100,000 idle streams (one run) | | 1.76 cores | 0.7 |
| one of their 8 gateways dies: p99 until its streams' next event (one run) | | 1.6 s | 2 |

The last two owe nothing to this work. The 2.6 s measured earlier came from the tool, which slept for a second after a reset. It now tries the next gateway, as the clients do.
Idle streams cost their `progress` events, 17 µs each, of which [the write alone](sending-diffs.md) takes 7 to 9.

On a busy machine, the main thread's time for each diff of the burst of 400,000 fell from 9.0 to 1.2 µs with the entries and the slices. The deeper prefetching, the cache of pages and the groups side by side were not measured by themselves.

## What is left

- One tenant's queries are compiled one at a time at each gateway, about 5,000 a second.
- The first burst of one tenant misses the aim, probably because all its memory is fresh and the history's table grows meanwhile.
- A burst beyond about 1.7 million short diffs is still flushed before it is sent.
