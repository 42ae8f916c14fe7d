# Comparing the replicas' rows

[Bug 292](bugs/bug-292-a-checkpoint-left-a-full-segment-open.md) depended on when a checkpoint came, and each replica takes its own at another time. So one could ignore a delete that the others applied.
Raft compares only entries. An answer then depended on which replica its evaluator happened to read, and nothing said so. Each heap already had a digest of its rows, which only checked its own files.

## Options

They were weighed, not timed.

| option | why not, or its cost |
|---|---|
| A replica with an oversized segment counts as damaged. | If two have one, the cluster waits for `recover`, though often no delete was ignored. Other causes of a difference stay silent. |
| The leader logs its digest, as TiKV does, and a follower that differs stops. | The leader may be the wrong one. It takes a new kind of entry. |
| The majority wins. | Two replicas with oversized segments would overwrite the one that is right. |
| The smaller wins, as an ignored delete leaves more rows. | A later bug that loses rows at one replica would wipe the other two. |
| **Mates exchange digests. Suspicion counts first, then the majority, and the size only between suspects.** | Two small messages for each source twice a second, and 2 KiB of memory. |

Replicas under load are seldom at the same entry, so each keeps its digests at the last 64 multiples of 256.

A suspect replica withholds its stream *before* any difference is known. Otherwise a program could take its first snapshot from it, and keep the wrong rows after the replica was mended.
It waits for both mates, unless a sound one agrees with it. At first it waited only for those that were up, and two suspects then outvoted a sound third that had been down.
A suspect that is known to lack rows ranks below any other, or it would win as the smaller.
An empty file keeps the suspicion through a restart. An outvoted replica still votes, as its entries are sound. It may even be elected, since it may have the longest log, and then hands over.
It is refilled by the path for a damaged disk, and only while both mates are whole.

## Limits

- A replica that 0.6.0 refilled from a wrong one may show no sign of it. The two then outvote a third that is right, which logs that it differs. The first still lists its suspect rows.
- A replica that is not suspect serves until a difference shows, which takes up to about a second. Its epoch [then ends](bugs/bug-292-a-checkpoint-left-a-full-segment-open.md#a-repair-begins-an-epoch), so what was derived from it is rebuilt.
- The registry and the cut log keep their states in memory, and are not compared.
