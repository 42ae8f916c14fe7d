# Room for snapshots

> **Replaced.** The forecast gave way to [one low watermark](quotas-and-the-low-watermark.md).

## The problem
A log server kept room for writing its snapshots anew, at the size that they had. A check on real processes had one source insert 456 MiB within one retention, on disks of 1,000 MiB.
The snapshots were still empty, so nothing was refused until the archive and the stream had the disk. When the floor rose, all three servers died of a full disk, and again at each start.

## The options
1. **Let a compaction that does not fit wait.** No server dies, but only a compaction frees the disk, so it would wait for ever. Not built.
2. **Reckon every archived byte a new row.** That needs no bookkeeping, but doubles the disk for a source that only changes its rows. Not built.
3. **Go by the live rows.** A source can delete them again before the floor comes, and the snapshot at the floor still has them. Not built.
4. **Go by the most that the rows have come to since the floor.** A count of bytes in each set of rows, and a queue of past sizes. **Taken.** It also covers queries' texts and saved
   answers, which had bookkeeping of their own.

**That was not enough at first.** The new test, with a reserve of 4 MiB, still stopped the servers. A compaction was assumed to free as much as it writes, but a segment that straddles the floor
stays whole. So a log's growth counts once more, up to a segment of its archive and one of its stream.

The disk is looked at once a second, in which a source can write more than the reserve. So a leader counts what it has let in during the last two inspections, at the most that it can take: seven times its size.

## The price
The same source is now refused after about 120 MiB, and no server stops. A disk of 1,000 MiB holds no more live rows than that: they are there twice, need room twice more, and as much
again is [set aside for answers](saved-answers.md#a-full-disk), beside the reserve of 256 MiB.
