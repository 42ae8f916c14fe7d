# Bug 910: a fork serves cuts that a verdict then voids

Open.

**Found by** `--verdicts` in the simulation, once a program could stand still there: in 13 of 450 seeds, a third of which have that fault.

**How it shows.** While a view lags, a fork serves the tenant's other queries. The tenant later comes to those cuts with all its queries, exceeds its quota, and fails one that the fork has served.
That query's [gap](../a-query-has-a-gap.md) then covers cursors that readers have. They get `410`, even if they are acknowledged, and a replay has one merged diff in place of the fork's. No row was wrong in any seed.
Before queries came back, the same query failed for good.

| option | why not |
|---|---|
| Have the tenant spare what its fork has served. | The other copy has no such fork, and would fail another query. |
| Give the fork only the room that the other queries leave. | It narrows the case, but those may grow at the same cuts. |
| Recompute the answer at a cursor within such a gap. | This would keep the cursors. But nothing tells such a cursor from one of another stream, at which the query runs away, and those evaluations have four threads for all tenants. It needs a bound on their work first. |

None was built. The simulation excuses lost cursors and merged replays in the runs with that fault, and checks their rows as in any other.
