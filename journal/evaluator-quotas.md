# What may end a query

> **Partly replaced.** [A query that fails now has a gap](a-query-has-a-gap.md), and blame is no longer exact.

## The problem
Restarting the spare evaluator ended a healthy query at both copies (`tests/hunt/repro_replay_gives_up.py`). A tenant that lost ground
for three stretches of work lost its busiest query, and ground was measured against the registry's cut. In a replay the registry races
ahead, so the tenant seemed to lose.

That was one case of a wider fault. The first copy to give a query up logs that, and the verdict holds for both. But four of the reasons
depended on the copy: its lag, its processor time, its free disk, and which failures a query happened to wait behind.
[Each had been added](query-budgets.md) for a promise that the interface has since narrowed: a runaway need no longer end within two minutes, and
quotas may add up to more than the machines have.

**The rule now:** a query ends only for its tenant's quota of `rows`, `memory` or `work`, which are counted from its rules and its data.
The options below were weighed on paper, and only those taken were built.

## A tenant that never catches up
It may keep within `work` at each cut, and still take longer than the time between two. It must not hold the floor for good.

1. **Measure the lag against the true latest cut.** That mends the reproduction, but a starved spare still ends what the first copy carries.
2. **End the query when all copies agree.** With one copy down, or both replaying, a fault still ends it.
3. **A rate of work, against the cuts' logged times.** That is the same at every copy. But a unit of work takes [from 4 to 150 ns](query-budgets.md#within-two-minutes).
   A rate that bounds the lag of the slowest steps ends honest queries of a quarter of a core, and one that allows those bounds nothing.
4. **Count it as the evaluator's own lag,** so that writes are refused. Then one tenant stops everybody's writes.
5. **Taken: the floor stops waiting** for a tenant that is over five minutes behind (`lag.rs`). When the floor passes it, the tenant
   skips to the floor in one commit. That commit evaluates its queries as a restart does, so it costs the same for any number of cuts, and
   fails nothing that they would not have. Only cursors below the floor are lost, as they are for anybody.

That left a second way to hold the floor, which a later reading found. The floor waits for the answer at each acknowledged cursor, and only
the tenant's next turn works that out. One turn may hold 10,000 runaways of 75 s each, so a tenant could stop the floor for days, again and again.
Timing out the seal at the cut log would have been shorter, but would cost every tenant its cursors whenever both evaluators are down. So the evaluator
has the cursors of that one tenant expire, once it has owed an answer for five minutes during which the streams were there.

## Diffs
They are kept for the retention, and no quota of the present bounds them.

1. **End the query at a fixed size.** How much is kept depends on the floor, which a slow copy or a silent program holds back.
2. **Hold the tenant back at a fixed size.** Its streams would stall for minutes, and it would not be told why.
3. **Taken: drop the oldest,** as Kafka's `retention.bytes` does. Streams go on, and a cursor that is too old gets a `410` that names `history`.

A disk that is full all the same is backpressure on that copy: it takes no more of the views, and gateways turn to the other.
The sweep of half-empty files stays, with a plain trigger, since diffs that go early lie among others' and would free nothing without it.

## Threads
Beside 32 threads for long turns there were 16 more, on a ration of fuel, so that no number of runaways kept a new query waiting.
With no limit at all the code would be simplest, but a query that goes wild for a thousand tenants at once would then take a thousand
quotas of memory, at both copies and after each restart. So there are 32, and an evaluator on which all are taken is full.

## What was kept
**Trials from scratch** (`Effort`). They looked like one more way to stop a query, but they are what makes a restart safe. Without them a
restored query has either no limit, and a runaway that was never judged runs for ever, or a limit that it first meets when one copy restarts.

**The sum of the plans.** It is eight lines, and 10,000 short texts can multiply out to gigabytes before any is started.

## What was given up
- A runaway is not timed. With the slowest steps known, the default `work` takes 75 s, and four times that if it grew slowly.
- A tenant's runaways each get the whole quota, one after another, so a crowd of them delays that tenant for as many times as long.
- A tenant that never catches up is not told so. It keeps a thread busy, and stays up to five minutes and a retention behind. `status` names it.
- While 32 tenants of one shard are in long evaluations, the others' new queries and large changes wait.
- Beyond `history`, a cursor expires within the retention, and an acknowledged one with it.
- On a disk that is smaller than the quotas, modest tenants wait with the greedy ones.
