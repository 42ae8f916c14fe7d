# Six crates for the engine and the evaluators

**The problem.** `engine` held the tables, both evaluators and the tenants' engine, and `compute` held programs and queries. Evaluation and the planner named a tenant's views, and 14 files of the query evaluator used each other in a circle.
No part could be replaced without the others.

**The decision.** The code has been moved, and does what it did.

| Crate | Has | Knows nothing of |
| --- | --- | --- |
| `store` | tables and symbols | rules |
| `engine` | the planner, evaluation and delta rules | tenants, workers |
| `dataflow` | the evaluator of programs with `workers` | tenants |
| `tenant` | one tenant's queries, views and read sets | cuts, the network |
| `program`, `query` | the two roles | each other |

- Evaluation reads views through the traits of `engine::views`, which `tenant` implements.
- `ingest` returns events, which the role applies to its tenants. That ended the circle.
- A tenant is idle, running or paused (`State`). A task advances, stages, skips, switches or forks (`Mode`). Each transition asserts what it needs, where there were flags that could contradict each other.
- `Changes` no longer lends its bytes. What is stored or sent goes through `rows::packed`, so the form in memory can change alone. `Changes::iter` still lends encoded rows, which columnar chunks would have to make.

**Other ways.** Evaluation could be generic over its views. That would compile it twice, and put a parameter on most of its types. A trait object costs a call for each read that is recorded, and only queries record any.

**The evidence.** The simulation's digests were the same before and after the moves, for 16 seeds of each of 7 kinds. Instructions were counted by cachegrind in release builds, in millions:

| Case | Before | After | Change |
| --- | --- | --- | --- |
| transitive closure | 1,419.7 | 1,421.7 | +0.1% |
| same generation | 762.7 | 761.9 | -0.1% |
| shortest paths | 3,033.2 | 3,036.8 | +0.1% |
| a program with workers | 1,120.9 | 1,117.6 | -0.3% |
| a query of a tenant's views | 14,307 | 14,618 | +2.2% |
| a query of a public view | 15,981 | 16,333 | +2.2% |

**The cost.** Queries take 2.2% more instructions. About two thirds of that is the call for each recorded read, and the rest is a B-tree's search that is no longer inlined.
The tests of `tenant` are still in `crates/engine/tests`, with the fixtures that they share.
