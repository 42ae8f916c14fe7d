# How a log server lays out its disk

> **Partly replaced.** A source's rows are now [in files, with snapshots near the head](rows-on-disk.md).

## The problem
A server holds 62 logs and must keep ten minutes of them: 5 million entries at the reference load, 24 million at 40,000
transactions a second. One fsync must serve all logs, and a restart or a follower must be able to read one log quickly.

## The options
These were weighed on paper; only the third was built.

1. **A file for each log.** Up to 62 fsyncs where one would do.
2. **One shared file that is also the archive,** with an index in memory. When fsyncs are frequent, each log has about one
   entry in each batch, so the index needs a line for nearly every entry: at 16 bytes, about 400 MB. Reading one log is a
   seek for each entry, and one quiet log pins every segment until its snapshot is written anew.
3. **A shared write-ahead log that lives for seconds, and an archive for each log.** Committed entries are copied to the
   archive in blocks of 64 KiB, without an fsync. A checkpoint syncs the archives and drops the old write-ahead log. Every
   entry is written twice, but the index has one line for each block, a log reads sequentially, each log compacts alone, and
   the archive is never truncated, since what is committed never changes.

## Damage needs no cases of its own
The first design has a torn tail cut, and other damage meaning that the replica rejoins. Here every run of entries names the term and
index before it, and is used only where it fits. Whatever is read back is then a prefix of a log that the replica once held,
which is an old disk, and the recovery rule runs after every start anyway. To keep the sound prefix is also safer than to
clear the disk, should a second disk turn out damaged. The commit index is not stored: the archive and the cuts imply it.

## What was measured
Three server processes and one writer on a machine that other work kept at a load of 50 to 180 on 32 cores, so only CPU time
means much. Single runs, 60 sources.

| traffic | CPU of one server |
|---|---|
| 8,300 transactions/s of 3 inserts and 3 deletes | 0.33 cores |
| 40,000 transactions/s of 1 insert and 1 delete | 0.6 cores |

Under 33,000 transactions/s, a server that was killed with about 3 million transactions of history had read its disk after
1.9 s, and led its share of the logs again after 14 s. One that came back empty, with about 4 million to fetch, did after 19 s.
Earlier in that run the machine was so starved that acknowledgements took 12 s and 5% of all writes failed; it recovered by itself.

## A wrong guess: the pauses of one large source
With one source that grew to 1.8 million rows, writes stalled for up to 3 s. The guess was that `Tally` paused to sweep out
deleted rows, so it was replaced by a set with one allocation for each row. The pauses shrank but stayed, and their times gave
them away: 8, 16 and 32 s into the run. They were the hash table doubling, at all three replicas at once. The rows are now
divided among 64 tables of unequal size, which double at different times.

| the rows of a source (single runs in turn, under a falling load of 74, 64 and 41) | longest poll | longest acknowledgement |
|---|---|---|
| `Tally` | 3.1 s | 3.6 s |
| one `IndexSet` | 0.5 s | 0.9 s |
| 64 of unequal size | under 0.1 s | 0.11 s |

## A large transaction goes in slices
A transaction near the limit of 64 MiB was applied on another thread, but copied, checksummed and archived on the loop. With one
of about 50 MB each second, single polls took up to 1.1 s, which held up the server's other logs as well. A profile of the loop
had no one culprit: half was copying, mostly into fresh pages, spread over the link, Raft's encoding, the write-ahead log and a
checkpoint that restated the entry; a quarter, which overlaps with that, was the archive.

Sparing some copies would have left the rest, and the other logs would still wait behind 50 MB on each link and in the fsync. So an
entry above 128 KiB goes through Raft in slices, 16 at a time, and takes effect with a last entry that closes them.

| six writes of 46 MiB, beside small ones to another source (single runs in turn, at a load of about 30) | whole | sliced |
|---|---|---|
| the longest small write | 386 ms | 103 ms |
| the time that small writes of over 50 ms took, together | 3.9 s | 0.7 s |
| CPU time of the three loops | 13.7 s | 7.2 s |
| a large write | 1.6 to 2.1 s | 1.2 to 1.5 s |

The price is a round of replication for each 2 MiB, so a gateway now allows a write a second for each MiB, and not for each two.
Still done in one piece, on a loop: the way from the gateway to the leader, appending the cut to the stream, and reading the log back.

## Checkpoints, again
At the full load, most of the slowest 1% of diffs were waiting for an acknowledgement, and those came in clumps 30 s apart, of up to 120 ms.
All three replicas had started together, so all synced 30 s of archives at the same moment, and the write-ahead log's fsync waited behind
that. Checkpoints now come every 3 s (e08cca6). In the next run, of 20 s, the longest acknowledgement took 46 ms. Staggering the replicas
instead was not tried; it would do nothing where they share a disk.
