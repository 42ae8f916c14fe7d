# Should a tenant wait only for the producers that can have its rows?

Not built. A view is a union of programs, and every tenant that reads it waits for the slowest, though most have rows of only one.

## What it would gain
[Traces of the storms](storms-on-idle-cores.md) on 32 cores show that wait on none of their paths.

| | who waits, and for what |
|---|---|
| the deep storm | Each of its views has one producer, which has rows of every tenant of the continent. Those are the p99 of 0.8 to 1.1 s. The other continents read other views, and their median stays at 36 to 39 ms. |
| `ledger`, `freight` | The storm reaches every producer. |
| `freight`'s large write at one depot | Of its 1,170 ms, about 1,000 pass in the source's log servers, and about 100 in the depot's programs. Only those 100 could be spared. |
| [the full size](the-target-at-full-size.md), in calm traffic | A view of 50 programs is whole 50 ms into a cut at the median, and the last after 87. So at most 37 of 215 ms. |

## What it would take
For tenant T to pass cut c while producer P is at an earlier cut, two things must hold.

1. **P has no row of T up to c.** That P has none now is not enough, as a write before c may bring T's first. The word must come from somebody who is ahead of P.
2. **Every copy and every replay has the same gaps for T.** P may yet fail at a cut that T has passed, and a long step is just where it does. A replay then has that cut within T's gap, and refuses its cursors.
   So T's gap must be a function of the cut alone: P has a gap, and T can have rows of P there.

| who says so | why not |
|---|---|
| P, while it is busy: "these cuts touch only these tenants" | It holds only for programs that keep tenants apart, and those of the reference workload join by machine. It fails 2: what was touched since a gap began is unknown to a replay that starts within it. |
| P, from the tenants that it has | The same failure. A copy within a gap has no rows, and so knows no tenants. |
| The evaluator, from the sources' rows | It meets both. But each evaluator would load every source relation from which a tenant column comes, and follow every source at every cut. |
| The sources, as a relation of the tenants that they have | It meets both, as a stream has no rows within a gap. A source would count the values of columns that a revision names, and scan its rows at each start. Evaluators would follow every source, and need a frontier for each tenant and view, in forks, watermarks and heartbeats too. |

The last is the one to build, if a trace ever shows the wait. Until then, a view for each region gives the same, as in the reference workload.
