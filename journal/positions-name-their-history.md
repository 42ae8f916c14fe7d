# Positions name their history

**Problem.** After a restore a source uses its positions again. In a trial, a write got position 2, the cluster was restored to 1, another write got 2, and `at_least=s:2` served that one.
With `follows`, the route opens though the firewall's write is gone. After snapshots of all volumes no server can notice: that is a restart, bit for bit. Only the client knows of the lost write.

The aim was that a position is refused exactly if it was undone, and that no restart voids anything.

## What the string says

| option | volume snapshots | a position that a restore kept | why not |
|---|---|---|---|
| The cluster's id and epoch | not noticed | refused | It misses the case that only a client can notice. |
| The branch that a set of log servers begins at a cold start | noticed | refused after a backup, which has no branches | It needs each log's end as a position, for each set. And without a position in the string, an old string beside a write after a restart looks like an undone write. |
| The cut and its branch, as in a cursor | noticed | refused if its cut was undone, as an idle one is | A write is answered before it has a cut. It would be short, though. |
| **For each source, a position and the mark under which it was written** | noticed | served | Chosen. |

A source's leader logs 32 random bits before its first write of a term. The marks are part of the state, so snapshots, backups and recovery carry them without knowing of them, and sets of log servers play no part.
Whatever goes on from an earlier state does so under a new leader, so a position stands exactly if the log has its mark and the next mark begins no earlier. Terms would not do: a log that is put back uses them again.
A cut's heads carry the marks, so an event costs no question to a log.

The first draft had no epoch. But a program may keep one string, and use it beside positions that it gets later. Those cannot be judged, and after a restore they would have passed. So the string also has a digest of the epoch, which counts only for positions that no claim vouches for.

**The check** is the gateway's. For `at_least`, its latest cut settles it if that has the mark, as the watch confirms its cuts with the cut log afterwards. Otherwise, and always for `follows`, it asks the source's leader.

**Cost.** An event of 60 sources grows by 1,438 bytes. Rendering those took 2.0 µs with `write!`, and takes 0.6 µs by hand. The Python client reads such an event in 41 µs in place of 11, and one of two sources in 6.2 in place of 4.3.
The reference workload was not timed with it. If the bytes matter, an event could name its cut and list only marks, about 6 bytes a source: while the cut stands all stands, and otherwise the marks decide.

## How a client sends it by itself

Our first thought was that a client remembers the last history. But a writer and a reader have different tokens, and so different clients, and the last history says nothing of a position from before a restore.

- **Python** returns a subclass of `int` that carries the string. That is exact, across clients and through `pickle`. For plain numbers each client remembers the ranges that it has seen under each mark.
- **TypeScript and Rust** return plain numbers. An object would break `===` silently, or every caller. So the clients of a process that name a gateway in common share those ranges.
  A number that was seen with two marks is sent with both, and so refused. After that once, it means the later, or a program that carries on would be refused for the whole undone range.
  When all those clients have closed, the old ranges yield at once, as a suite of tests starts cluster after cluster on one port.
- **The commands** print it with `--json` and take `--history`. Putting it into `eu1:907` would break scripts. A file of ranges would meet two meanings after each `rm -r data`, with no way to tell which is meant.
- **The console** sends no positions.

## What it does not cover

- A snapshot of the memory too, which lets a leader go on in its term, under its mark.
- Logs that are put back, started and written to between the check of a `follows` and its write, within 35 s, while the gateway notices nothing.
- Two equal marks, once in four billion.
