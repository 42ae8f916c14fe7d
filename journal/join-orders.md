# Join orders from measured sizes

**The problem.** The planner knows no sizes, and breaks ties by the order in which a body is written. In `hub(h), step(h, a), a != 3, shared(h, b), b < 3`, one order costs the sum of the two arms, and the other their product.
A query's verdict depends on its work, so any cure must choose alike in every copy and replay.

| option | |
|---|---|
| plan again from samples or running statistics | Those depend on when a copy started. And a mean says nothing of a hub. |
| plan again from the tables' sizes at each cut | The same in every copy, but blind to hubs too, and a new plan may need a new index in the middle of a storm. |
| **choose for each binding, from the exact sizes of its own groups** | Chosen. The planner already wrote the branches. |

Three changes, with the work of 3,000 random joins with hubs in 11 commits each, as a share of that at d6bc2756:

| | work |
|---|---|
| A group knows its size, where its list had to be walked. This includes the rest of the batch engine. | 0.937 |
| With that, of two atoms that bind the same variables the smaller always wins. It had needed a factor of 4. | 0.934 |
| With the first, a *lookahead*: if two independent arms both have many rows, count those that pass each one's filters. | 0.907 |
| all | 0.905 |

The lookahead is charged only to the bindings that then switch. Otherwise a query that was written in the best order would have cost more than before.

I expected shuffled bodies to hurt the benchmark's programs. With the first change alone, two shuffles moved the whole work of each of four workloads by at most 6%, though that of one relation by 2.2 times.

**Where the order still matters.**
- In a query, if what thins an arm is another view. Searching a view records a read, which a lookahead must not.
- Among several atoms with constants, from any of which a load could start.
