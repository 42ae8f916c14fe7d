# Bug 910: a fork served cuts that a verdict then voided

**Found by** `--verdicts` in the simulation, once a program could stand still there: in 13 of 450 seeds, a third of which have that fault. Release 0.8.0 has it, and its simulation excused it.

**How it showed.** While a view lagged, a fork served the tenant's other queries. The tenant later came to those cuts with all its queries, exceeded its quota, and failed one that the fork had served.
That query's [gap](../a-query-has-a-gap.md) then covered cursors that readers had. They got `410`, even if they were acknowledged, and a replay had one merged diff in place of the fork's. No row was wrong.

**Cause.** A verdict depends on all of a tenant's queries, and a fork has only some. Nothing recorded what it had served.

**Fix.** [The registry decides](../forks-and-verdicts.md). A fork publishes a commit only once it has a lead there, and a tenant fails a query only once it has claimed the cut. A query with a lead is spared, and the lagging ones give way.
A fork also leaves those the room that they had. The simulation's excuse is gone.

**Cost.** A write to the registry before each batch of a fork's diffs, and before each failure. While the registry takes no writes, forks and tenants with a failing query wait. Format 13 has two more commands.

**Tests.** `system/cursors/test_what_was_served_during_a_lag_stands.py`; the last two of `crates/query/tests/query/forks.rs`; `--verdicts`.
