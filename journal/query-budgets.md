# What a budget counts, and who fails

> **Partly replaced.** Most of these mechanisms gave way to [fixed quotas](evaluator-quotas.md).

## The problem
A runaway must end within two minutes, and before it fills the machine. A query that is fine must never fail: not for a storm,
not for a long life, not for a restart, and not for its neighbour's sake.

## The options
**Work.** A sum over a query's life fails every query in the end. A sum over the tenant's queries in one commit fails a restart,
which evaluates 10,000 good queries at once, and lets one runaway spend what the others need. So the limit is on one query in
one commit. That alone lets 10,000 runaways take 10,000 times as long, so each costly failure halves the limit
[for those that waited behind it](#within-two-minutes).

**Rows and bytes** are summed over the tenant, and checked as a query grows, every 64 rows. The query that crosses the line
fails. Losses are applied before gains, so a query at the limit can replace all its rows. Bytes are computed from lengths, never
asked of the allocator, so that the same history fails the same query. Answers are limited as they will be sent, too: a million
rows that share one long symbol are small in a table, and huge on a wire.

**A symbol that overflows.** `cat` has no value beyond 1 MiB. That let `s(cat(x, x)) :- s(x).` end quietly after 20 rows, with an
answer, where promise 7 wants an error. So in a query it is a failure.

**Yielding.** Suspending a join would make every loop resumable. Instead a commit that runs out of fuel drops the one query that
was running, keeping only its last answer, and evaluates it afresh when it is called again. Only small tenants are given little
fuel, so that is cheap.

## What was measured
One tenant with the default budget (12 million rows, 1 GiB, 500 million units of work). CPU time, single runs, on a busy machine.

| query | ends with | seconds | peak MiB |
|---|---|---|---|
| `n(x + 1) :- n(x).` | rows | 6.3 | 493 |
| two nested ranges of two billion | work | 2.1 to 3.9 | 3 |
| a symbol that grows by a byte a round | bytes | 1.0 | 1,198 |
| a new symbol in each row | rows | 7.4 | 717 |
| a new pattern for each `match` | work | 2.4 | 11 |
| 11 million rows, derived again and again at random | work | 7.2 | 388 |
| a product of a trillion rows | rows | 2.0 | 498 |
| a product of 10 million rows | its answer, for 60 million units | 2.8 | 614 |
| 10,000 small recursive queries | their answers, for 2.7 million units | 0.2 | 27 |

## Steps that cost more than they were charged
That table has no query that was written to make its steps slow. Three kinds were found by reading the meter. These are the seconds that
500 million units take, scaled from runs of 4 or 20 million on a busy machine; two nested ranges take 9.

| query | before | after | what is charged now |
|---|---|---|---|
| `match("(.*a){400}.{20}c", …)` on long symbols | 6,400 | 47 | the pattern's states, with repetitions written out, and not its bytes |
| the slowest pattern found without a long repetition | 155 | 70 | the same, at 12 states a unit where it was 32 bytes |
| a recursion of millions of rounds, beside ten rules of 100 idle atoms | 227 | 42 | a unit for eight atoms, in each round |
| 60 lookups of rows of 64 numbers | 131 | 60 | each step once for every 64 words of the query's widest row |
| a `min` with 1,280 witnesses, whose one row is derived again and again | not run | 25 | the same, which is 41 times as much |

That weight is applied around the whole run, so that no step of an ordinary query has to ask how wide its row is.

It also goes by indexes: a step counts once for every 64 on one of the query's own tables. While queries had ordered indexes, 200 of those made
a unit 126 times as long as a plain join's. They [no longer get any](other-shapes.md), but rules can still search a table by hundreds of keys.

## A query that has grown slowly
After a restart a query is evaluated from scratch. One that had grown to more than 500 million units of work then failed,
although no single cut had cost that much, and the failure was logged for both copies. Nor did it need a restart:
a small tenant's query that runs out of fuel starts from scratch too.

With no limit after a restart, a tenant could grow a query for days and then hold the floor for hours. A larger limit alone
only moves the line, and leaves the verdict to the next fault. So the running evaluator finds out for itself. Whenever a query has
done four budgets of work since its last evaluation from scratch, it is evaluated afresh, and fails if that takes more than four. It cannot then
cost more than nine, and a restart allows twelve. The trials at most double a heavy query's work, and one that has never done 2 billion
units has none. A new query, and any single cut, still has one budget.

## Within two minutes
By the table above, four and twelve budgets could take 5 and 14 minutes. Some forty queries were then written to make their steps slow.
These are seconds of one thread for 500 million units, scaled from runs of 3 to 200 million on a busy machine, where a repetition can differ by half.

| query | before | after | what the first attempt charged |
|---|---|---|---|
| two nested ranges | 8 | | |
| a product of 10 million rows, which needs 72 million units before and after | 13 | 10 | |
| the slowest of six patterns; 60 lookups in a small table; idle atoms | 29; 32; 16 | | |
| 60 lookups at random among 10 million rows | 75 | 24 | 2 more for a lookup, or a row found by an index, in a table of over half a million |
| rows that enter 15, 60 and 250 indexes | 533; 1,880; 2,186 | 18; 16; 2 | 4 for each row and index beyond the second |
| chains of lookups among 10 million rows, and among 4 | 52; not run | 49; 63 | the same; both meet the limit of rows within 9 s |

The guess was that patterns and wide rows were the dearest. They were not: memory is.

**The first attempt failed** (bf90803). It took those two charges, and cut the multiples to two and five. A check that ran heavy but honest queries on the builds before and
after found a join of 9 million rows given up for work, which had taken 26 s. It also saw that the test of running out of fuel had been shortened from 69 rounds to 59 to fit
the smaller multiple: that test had been right. And it read that a tenant which never catches up was never forgiven its failures.

- **Counting alone** cannot do. A budget takes from 8 to 75 s, and an honest query of 10 million rows has the same steps as the slowest runaway.
- **The wall clock** would end honest queries on a starved or paused machine, for both copies.
- **Taken:** the multiples are four and twelve again, a far lookup costs no more than another, and indexes are charged only beyond the eighth. Behind the counts stands a limit of 90 s of the
  thread's *processor* time for one run of a query (`stopwatch.rs`). The clock is first read after 2,048 units, and then at ever longer intervals, up to a million. A query that is being restored
  is not timed. In the simulation the clock stands still.

On real processes, in a release build, with two or three busy threads for each core. Single runs, in seconds on the wall.

| query | before the first attempt | now |
|---|---|---|
| that join of 9 million rows | its answer, in 87 | its answer, in 97, and again after a restart |
| 5 million rows that are searched by five keys; as many under two aggregates | 20; 14 | 22; 12 |
| a new runaway that joins a table of 10 million rows 64 times | not run | ended for its time, in 116 |
| 1,000 of those, registered in 19 s | not run | the first in 109, and all in 127 |
| one with plain steps that grows by nearly a budget at each cut | not run | ended for its work at the fifth, in 28 |
| 9,990 plain runaways, registered in 204 s | not run | all within 11 of the last registration |

So without a core to itself the crowd missed the two minutes. And processor time is not quite proof against neighbours: they slow every access to memory, so
the honest join has less room below the limit than its 26 s suggest. A runaway that has both grown slowly and slow steps was tried only on a test's clock.

**One tenant's crowd.** Failures halved the limit only within one commit, and queries that are registered one after another each have their own. Nor did a
failure count that had done little work, as one does that spends 12 s on indexes. Now failures add up, down to a 4,096th of the budget. Those of earlier commits take work
only from new queries, and the first takes none. Their time adds up too: any query has nine tenths of what they left of 100 s. All is forgiven once the tenant is past the cuts
that had come by the last failure. So a heavy query that waits behind several of its own tenant's runaways may fail with them, and
whether it waits depends on the machine. On real processes, in a debug build of the first attempt:

| runaways of one tenant | before | after |
|---|---|---|
| 100, registered in 3 s | 18 ended within 133 s | all within 23 s |
| 9,990, registered in 48 s | not run | all within 62 s of the first |

A query of 10 million rows then got its answer. A tenant has one turn at a time, so it takes 32 tenants to make another wait for a thread.

## A tenant that never catches up
The independent check found, by reading, that a query may stay within its budget at every cut and still take longer than the time between
two. Its tenant then holds the floor for ever, and the disks fill for all. Three rules were weighed, and the last was built.

1. **A budget for each cut that accrues.** It is the same on every copy, but knows nothing of the pace: a heavy query on a quiet cluster
   would be ended though it keeps up.
2. **A limit on the lag in seconds.** A pause, a holdback or a replay would then end honest queries.
3. **Losing ground, measured in work** (`stamina.rs`). A tenant that has not been idle for three stretches of four budgets each, and has ended
   each further behind than it began, loses the queries that did half of the last stretch's work. By the table above that takes
   a minute or two.

Unlike the counted limits, this depends on the machine, as keeping up must. A copy that is starved of processors for that long may end a
heavy query that the other could carry, and its verdict holds for both.

## Diffs that fill the disk
The budget of bytes counts what a tenant has now, and its diffs are kept for the whole retention. An answer of 100 MB that each
write replaces is well within the budget, and at one write a second needs 120 GB in ten minutes. This was found by reading. In the
simulated world, with a small disk, the evaluator then stopped for lack of space, replayed the same diffs, and stopped again for ever.

- **Dropping the oldest diffs** would void cursors within the retention, and could lose an acknowledged answer before it was saved.
- **A fixed limit** would have to suit every retention and every disk, or it would end honest queries that the disk could bear.
- **Built first** (8274b9a): beyond its budget of bytes, a tenant's history may take as much as is still free, and past that a query is given up at once.
  It had three faults. Many tenants, each within its budget, were never looked at. A deleted query's diffs stayed on the disk, as each file also has
  some of another tenant's. And a disk that was short for one second cost an honest tenant its query, for both copies.
- **A share of the disk's whole size** would not mind what else is on it, and for that very reason would not protect a disk that is mostly in use.
- **Taken** (`curb.rs`): once the *whole* history is over one budget, each tenant may have as much as is free beyond a reserve. So *n* greedy tenants get one part
  in *n* + 1 each. One that has more is only held back, which costs time, and so can be decided at once and on little evidence. The longest loses queries when
  it has been behind for 80 s, unless the disk is quite full, which histories never cause. Files that are half empty are swept when their waste is more than the room.

On real processes: one host, with all nodes on one file system of 3,500 MiB. Four writes a second each replace every answer, and after each write six
modest tenants read theirs. Single runs.

| the load | the first rule | now |
|---|---|---|
| 16 tenants with 2 MB each | 77 MiB left within 20 s, and all writes refused from then on: 144 of 200 | 614 MiB left; none of 500 refused; the 16 are given up within 100 s |
| one with 16 MB, registered anew every 6 s | 114 MiB left; 86 of 480 writes refused | 1,388 MiB left; none refused, nobody given up |
| one with 16 MB and 1.2 GiB of diffs, while a file leaves 400 MiB free for 4 s | given up | goes on |
| one with 16 MB, and both copies on that disk | not run | 1,403 MiB left; given up within 100 s |
| a storm: 85 MB come and are replaced, on a disk of 700 MiB | not run | not given up |

No modest tenant waited more than 0.3 s. The harm was not the one expected: on a shared disk the logs refuse writes before an evaluator stops.
Hence the reserve of 512 MiB, twice a log server's.

As with a tenant that never catches up, the verdict depends on the machine, and one copy's holds for both.

### A small disk
That rule did not look at the disk until the history had 1 GiB, so that no short history would be given up for a disk that something else had filled.
But then one tenant could fill any smaller disk.

- **The same rule from the first byte** would end the storm of the last row above, and every query on a disk with under 512 MiB free.
- **A reserve in proportion to the disk** does not protect the logs, whose own is fixed.
- **Taken:** the reserve is always left free, and the rest waits in memory. There is room there until the whole history has two budgets, so no tenant is held
  back before it has one, as before. With one budget of memory, a tenant would have been held back at half of it, and the test of a nearly full disk failed.

All nodes on one file system of 900 MiB, and a tenant whose answer of 8 MB each write replaces. Single runs.

| | least free | writes refused | the query | an evaluator's memory |
|---|---|---|---|---|
| before | 158 MiB | 565 of 590 | goes on | 0.1 GiB |
| now | 497 MiB | 0 of 447 | given up after 90 s | 0.55 GiB |

A modest tenant waited 0.08 s at most.

## What a tenant keeps in the registry
Its texts come to at most 10,000 times 64 KiB, which is 640 MiB and less than its budget of bytes, so they need no limit of their own.
Its saved answers had no bound but 10,000 budgets: each query can be acknowledged at a cut where it alone is large. This was found by reading.

- **Refusing the acknowledgement** is too early, as few are ever saved, and the gateway does not know the answer's size.
- **Counting at the evaluator** is not exact: it hears of what is saved only later, and has 16 answers on their way.
- **Counting rows as they come** would let each of 10,000 queries write a gigabyte to the log before it failed, while the floor waits.
- **Taken:** each piece names the size of its whole answer, and the registry counts that at the first. The query that would take its tenant beyond 2 GiB is
  given up. A row counts for 64 bytes more, so all that a budget allows at one cut, 1 GiB in 12 million rows, fits.

That limit has since given way to [a share of the room for all tenants](saved-answers.md#sharing-the-room).

## What is left open
That reckoning takes a query's work from scratch to be no more than that of the commits that grew it. The two use different
orders of joins, so for some rules it may be more than the third that is spare. And a runaway that was never judged, because
it came just before a new epoch, gets the twelve budgets, untimed: 100 s with plain steps, and 15 minutes with the slowest.
The stopwatch sees only the thread that runs the query, and not how long that waits for the lanes of a large join.
