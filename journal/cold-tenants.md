# Cold tenants: small commits, backlogs and public views

## The problem
On twelve hosts of four cores, an evaluator's calm work took half of the cores that it could get during a storm. It paid 0.1 to 0.3 ms for each tenant in each cut, and little for the rows. A backlog cost nearly as much as the same cuts had live.

Thousands of tenants take turns, so a commit finds nothing cached. One changed row enters its view, several projections and their indexes, and each of those is a chain of misses in which one waits for the other. No function has over 5%.

## Each change
The table is by the example `replay --queries`, with `ledger` at scale 0.4 and a cut every 18 ms, on a busy machine. A figure is the tenants' CPU time in calm traffic, divided by that of the programs in the same run, which did not change.
Each is the range of two to seven runs. All had equal digests, equal charges and equal units of work. None moved a storm.

| | without it | with it |
|---|---|---|
| the first three together, with an early form of passing over | 1.86 to 1.92 | 1.55 to 1.61 |
| a commit asks ahead for its tenant's lists | 1.60 to 1.66 | the same |
| for its summaries' tables, and the buckets, heads and lists that their rows will need (`store/src/table/prefetch.rs`) | 1.65 to 1.66 | the same |
| for the code of the queries that are to run | 1.62 to 1.68 | the same |
| a tenant with room for all its texts does not measure those that it loses | 1.58 to 1.59 | 1.53 to 1.56 |

On `freight`, `metering` and `certificates` at scale 0.15, whose tenants are small, two runs each showed neither a gain nor a loss in CPU time.

**Passing over public versions.** Each commit went through all changes of the public views since its last. After a second that version had been given up, and it searched for every key that it reads. A task that was behind also made a commit for each cut that changed any public view: tenants times cuts.
The interests already say which cuts matter. Once a task has read new keys, it looks at the few rows of each later cut itself. Forks still commit at each, as their leads depend on that.
The first form left out tenants that pay for an index, which in `ledger` is all of them. The final form was not timed by itself.

**Gathering a backlog.** A round had at most 32 cuts of a stream, and now has up to 256 while more are there. First copies were stopped for 9 s of `ledger` at scale 0.15. To work that off took 1.9 CPU seconds before, and 1.3 with this and the prefetching, in one run each.
It holds more rows in the spool meanwhile, within its limits, and a backlog's first diffs come after eight rounds of ingestion in place of one.

**Watermarks** went through the views of each tenant that had a task, for 3% of a starved evaluator's time. That was not timed by itself.

## In turn
`bench/storms --seconds 16 --seed 6161 ledger -- --cores 24` on 32 cores, without the oracle. The builds are 6e41f2c1 and that with all of the above. *Withheld* is in CPU seconds, and times are in ms.

| | withheld | evaluators' cores | cuts a second | calm median; p99 | storm; restore |
|---|---|---|---|---|---|
| before | 86 | 6.7 | 24 | 938; 2,460 | 3,080; 4,520 |
| after | 18 | 6.5 | 33 | 309; 1,360 | 1,970; 1,450 |
| before | 1 | 7.4 | 25 | 370; 1,330 | 2,150; 1,440 |
| after | 1 | 6.7 | 39 | 181; 639 | 1,250; 1,650 |
| before | 1 | 7.8 | 36 | 249; 815 | 1,990; 1,970 |
| after | 8 | 6.5 | 33 | 220; 803 | 1,530; 1,170 |

The first pair says more of the host than of the builds. A storm's own work has not shrunk, so its gain is that of the calm work beside it.

## Why `ledger`'s calm p99 is so long
Four single runs of 6e41f2c1, of 12 s, sampled each quarter of a second.
- **Most of it is the restore's.** In a run of 12 s the burst ends just as the restore begins. Its writes are acknowledged 300 to 400 ms late, and so wait for the restore, but count as calm. With storms the p99 was 1,210 to 1,840 ms, and without them 487.
- **Those 487 ms are the burst and the first two seconds,** and 350 of them pass before the write is acknowledged. The busiest log server's own thread runs 70 to 80% of the time in calm traffic. In other quarters of a second the p99 was 150 to 200 ms.
- **Two to four seconds after a storm the programs' standbys take 6 to 15 cores,** and the p99 is 400 to 900 ms.

Why 0.7.0 had less was not found: it was not run.

## What failed
- **Routing in steps across all paths,** with the lists of readers asked for ahead: 1.59 to 1.62 without it, and 1.53 to 1.59 with it, in two series of which the first showed nothing. It was taken out.
- **Asking ahead for cached public rows** when they are evicted or followed gained nothing in a storm or a restore.
- **Huge pages for the whole heap** (`MIMALLOC_ALLOW_THP=1`), in one pair of runs: 15% less CPU in calm traffic, 6% more memory, and a load that took a fifth longer. They stay off.

## What stands in the way
At scale 1 on one thread, the tenants take 5.1 s for the storm and 3.9 for the restore, of which the largest has 0.54 and 0.36. Of the storm, summaries are 17%, public views 20% and routing 8%. The rest is joins, staging and fresh pages.

- **Projections** are a quarter of the calm cost and a fifth of a storm. Most have as many rows as their view. To read the view in their place needs a way back for when rows repeat, with the same verdicts ([why](views-in-place.md)). To spare only those that drop the tenant's column was estimated at 5%.
- **Tenants that are through a storm could wait** for those that are not. That was estimated to take a tenth off the last diff, and to add as much to the diffs just after it. It was not built.
