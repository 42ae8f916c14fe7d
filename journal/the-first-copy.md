# The first copy from Postgres

**The problem.** It made about 150,000 rows a second, one table after another. The aim was 500,000.

**The method.** `bench/postgres-snapshot`: 2 million rows in four tables of uneven size, with keys of text, from Postgres 15 into three replicas on one machine of 32 cores.
Other work kept the load average between 26 and 374, so **the times are noisy, and the CPU seconds are the better guide.** The rows were compared with the tables in the last two series below.

## The profile

The guess was that tables must be read side by side. But Postgres used 0.8 s of CPU in all, and the feed's reader 3.4 s of the 9.8 s. The time was in the one write that is in flight:
3.4 s in the feed's writer, and then 0.8 s in the gateway and about 1.7 s in the leader, one after the other. The writer walked a hash table of JSON values that another thread had made, missed the cache at each string, and freed them across threads.

## What each change gains

Thousands of rows a second, with the builds in turn within each line:

| load | before | with [libpq](libpq.md) | and rows encoded as they are read |
|---|---|---|---|
| 43 to 59 | 283, 263 | 228, 247 | 327, 419 |
| 129 to 374 | 154, 161, 183 | 198, 153, 170 | 270, 289, 251 |
| 44 to 110, the final build | 210, 220, 236 | | 262, 466, 316 |
| the feed's CPU, in all of those | 6.2 to 7.4 s | 5.7 to 6.9 s | 1.2 to 1.7 s |

- **libpq gains nothing** that can be told from the noise.
- **Encoding at once** is the gain. A snapshot has each key once, so its rows need no table of net changes: the reader appends their JSON to the write while they are in its cache.
- **The size of a write gains nothing.** At loads of 26 to 46, 1 MiB gave 381, 475, 475; 4 MiB 423, 540, 575; and 16 MiB 460, 418, 356. Those two runs of 4 MiB, on the quietest machine that we had, are the only ones above the aim.
- The first version counted a write by its real JSON, so a part had 380,000 narrow rows, and a test that kills the feed among parts found none. The final build counts as before. It is the last line only, and its parts are about 2 MiB here.

## The roofline

| stage | CPU for 2 million rows | rows a second, by itself |
|---|---|---|
| Postgres's `COPY` | 0.8 s | 2.5 million |
| the feed | 1.4 s | 1.4 million |
| the gateway | 0.8 s | 2.5 million |
| the leader's applying | about 1.7 s | 1.2 million |
| the last two in turn, as with one write in flight | 2.5 s | 800,000, less replication and the disk |

So a second reader would gain nothing, and was not built. A second write in flight could reach the leader's 1.2 million, and was not built either: the [fencing](feeds.md#fencing) rests on each write's following the last that was acknowledged.
What is left is in the cluster, which spends 11 to 17 s of CPU on these rows, and needs another 1.2 to 2.3 s to bring them into a cut.
