# One tenant waits alone

**The problem.** One tenant's facts could stop every tenant's diffs: first for the minute that a runaway takes to use up a program's memory, and then until somebody deleted them.
The aim was that the others' p99 stays within 2 s with the default limits, and that the one tenant has the same gap in every copy and replay. [The model](../docs/model.md) has the result.

| question | option | why not, or why |
|---|---|---|
| what a tenant's gap is | rules that are rewritten, with `!waits(t)` in each | Every join pays for it, always. And the rows that have run away must be derived once more to be deleted. |
| | **a gap as before, with a name in its mark** | Chosen. The cut log decides it, fences guard it and trials end it, as they did. The tenant's rows are filtered from the evaluator's input. A reader lacks whatever tenant any of its inputs lacks, so a diamond has both arms or none. |
| whose fault it is | the tenants whose input has changed | A cut has many of those, and the clock changes everybody's. |
| | **a sample of the step's work, and of the tables' rows** | Chosen. A wrong guess costs one more failure, and never a wrong row. |
| when to stop | at the limits of memory and work | That takes a minute or two. |
| | after a count of work | No one count suits all rules: it is either many seconds of some, or a harmless storm of others. |
| | **after a second and a count, both** | Chosen. Copies may differ on that, so it is only a proposal, and the cut log decides. Whether the tenant returns is still decided by counts alone. |
| the step that has failed | eject the tenant from the half-done evaluator | Every kind of table and summary would need an undo. |
| | **load the cut before, without the tenant** | Chosen. The others wait for one load. |
| rows of that step that have been sent | send their negation | As much again, at the worst moment. |
| | **take them back** | Chosen. Readers drop an unfinished cut already when they change copy. |
| downstream, and at the return | load again | Everybody would wait once more for each program. |
| | **fetch that tenant's rows, and delete or insert them as one step** | Chosen. |

**Measured.** `bench/runaway netpol` and `estate`, with the default limits and two copies.
In a debug build on a shared machine, one run each, the others' p99 was 1.15 to 1.27 s for a runaway of memory or work, and about 0.1 s for an overflow. The tenant resumed with one exact diff, within a second of its correction.
With the same cores crowded by other clusters and builds it was 1.6 to 4.8 s: a turn is also a count of work, and that then takes longer than the second. No quiet machine was measured.

**What went wrong on the way.**

- A trial's limit of work doubled each time, so a corrected tenant could wait for as long again as it had failed. The simulation found that. It now grows by a quarter.
- A healthy worker may be past the cut at which another fails. It then loaded again, found that its stream lacked the mark, and discarded it, and its readers restarted after it.
  No row was wrong, so the simulation, which allows restarts, passed. A run with 80 cuts a second and no fault showed it. The worker now leaves the tenant out from its next cut on.
- On a busy host the standby copy defers large steps, for up to 4 s, and a gap waits for every copy. Seed 171 of the simulation showed that. The standby is now told, and goes on at once.
- A gap for all could outlast its cause, if a tenant ran away meanwhile (seed 361). Its trials now leave out the tenants that they fail for.

**What it costs.** A lawful storm of one tenant that takes over a second is now evaluated two or three times, and comes as a merged diff. Meanwhile whatever combines tenants waits, as it did. `tenant_turn` sets the second.
The count is 25 million, so that no storm of the workloads is set aside however slow the host. Restoring the deep storm takes 18 million units in `exposure`, and so was beyond 2^24, the first choice.
A recursion's work counts threefold, as `estate`'s runaway took 2 s without that. With a `tenant_turn` of 0 s, nobody is set aside in the deep storm at full size, in `ledger`'s at scale 0.1, or in `estate`'s at 0.02.

An operator's query waits while any tenant that it reads does, unless it is watched with [`partial=ok`](partial-watches.md).
