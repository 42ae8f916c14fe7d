# The first k of each group

**The problem.** The obvious top ten is a rank by `count`. It kept a row for each pair, so 5,000 rows outgrew the quota of 12 million.

| option | rows kept | a change costs | |
|---|---|---|---|
| k maxima, each over the rest | k times all | k lookups | not built: ten million rows for a million |
| counts by prefix, descended by rules | up to 16 times all | some hundred lookups | not built |
| a form of its own in the language | all, once | about k | not built: users would still write the rank first, and it would still die |
| **a redundant test on the k-th best number** | the same | the same | chosen |

The count stays in the rule, so the rewrite is right as long as its test follows from the other literals. The k-th best comes from the heap that `max` already has. Walking to it leaves the best k in a chain, so the next walk compares nothing.
The test holds only of a row that is itself in the group: any other may be below the last of a small group, and still have a low rank.

**What failed.** The first form bounded the number by the k-th best and by the constant 2⁶³ − 1. It was exact and small, and the tests passed. But the planner takes no bare constant as the end of an interval, so each change of the top scanned all rows.
The bound is now `max(last, 2⁶³ − 1)`, and a test reads the plan.

One query over a million rows, with the default quotas, 10,000 replaced rows a second for 20 s, and a new first row in each of the 1,000 transactions. One run each, of a debug build on a busy machine; the last answer was checked.

| | the evaluator's CPU | the last answer came after |
|---|---|---|
| the bare constant | 54 s | 50 s |
| an interval search | 3.9 s | 5 ms |

A limit such as the 10 is a placeholder in a shared plan, so such a query is planned by itself.
