# Coming back to the logs

**The problem.** After all of twelve hosts had lost power, the logs had leaders in 7.5 s. The evaluators then waited 11 s more for the registry's stream, as one log server took 9 s to follow 2,300 cuts.

All figures here are from four cores of a machine that was building meanwhile. A loss of power was a kill, with the last 45% of each stream's last segment cut off, the programs' folders removed, and the page cache dropped.
The logs had 40 sources, 1.4 million transactions and 4,300 cuts.

## Until there are leaders

A trace of one start showed about four syncs for each log, one after another, and a listing of the whole folder for each. Files are now evicted, logs read and archives synced by eight threads. A simulated disk takes one.

| | before | after |
|---|---|---|
| until leaders, with syncs of 40 ms | 10.0 s | 4.9 |
| the same with the machine's own syncs | 3.0 | 2.8 |
| 600 empty sources on three servers, until a write is in a cut | 2.9; 3.6; 5.3 | 2.0; 2.1; 1.9 |

The last row includes [the linear roll call](a-linear-roll-call.md).

**What stands in the way.** About 35 syncs do not go by the logs. On several hosts the cut log's servers listen for 2 s, for hosts that they do not know. That could overlap with reading the disk, as the port is open by then.
It is a rule of the roll call, and was left. Campaigning as soon as a replica has recovered would save a second on one host, and by the timers 0.1 to 0.3 s on several, where the listening has run the lease out. Not built.

## Following the cut log

The first guess was the copying of positions for each cut. It is wrong: with few readers, the 4,300 cuts take 0.3 s.

With 800 copies of programs loading, a follower advanced in steps of about 250 cuts, which is its window of credit, and tenths of a second apart. An outlet serves the readers that are behind in round robin, 16 MiB in a turn.
So the cut log's follower got one window for each round of all programs. The cut log and the registry now have budgets of their own, and a budget is 2 MiB.

| from a server's first cut to its last, s | each server of three to six runs | not there when the evaluators had started |
|---|---|---|
| before | 0.6, 0.6, 1.1, 1.2, 1.3, 1.8, 2.0, 2.4, 3.1, 3.9, 4.6, 4.7, 5.5 | 5 |
| budgets of their own | 0.3, 1.5, 2.1, 2.3, 2.4, 2.7, 2.9, 3.0, 3.3, 4.5 | 2 |
| and 2 MiB | 0.5, 0.7, 1.1, 1.9, 2.0, 2.0, 2.1, 3.5 | 1 |

The spread is as large as the gain, and it has not been shown that this was the cause on real hosts. A test counts the turns. A fifth of the servers' own threads went to the programs' handshakes.

## Cuts as steps

A follower kept a whole vector for each cut, so following cost sources times cuts, in every log server and gateway. It now keeps the heads that have moved, and all of them once the steps since have cost as much.
That is at most six heads for a cut that moves one. The latest vector is changed in place.

A tree that shares its unchanged parts was the other option. Its pages on the disk would have had each vector whole again.

## A registry with many queries

| 400,000 queries, on the same cores | CPU s of a log server | until the registry has a leader |
|---|---|---|
| from its entries, with its stream lost too | 2.5 | 4.1 s |
| from its snapshot | 1.1 | 2.6 |

So a million take about 6 CPU seconds if they were registered within the retention, and 3 otherwise. The profile is flat: about ten searches of maps by a tenant's name for each query, copying, and page faults.
A checkpoint near the head would at best turn the first row into the second. It was not built.

## A large write

One transaction of 34 MB and 700,000 rows was acknowledged in 1.7 to 2.1 s. Another source of the same servers meanwhile had acknowledgements of up to 0.12 s and diffs of up to 0.16 s, against 0.04 in calm traffic.
The servers' own threads only copy its slices. The others spend about a fifth on probes of the index, which are made once to prefetch and again to apply, and a sixth on new pages. Nothing was changed.
