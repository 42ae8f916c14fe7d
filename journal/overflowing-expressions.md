# An overflow in any expression is an error

**The problem.** `alarm(t) :- load(t, x), x * 8 > 1000.` lost its row just when the load was greatest, as a `sum` once did. [Errors are rows](errors-are-rows.md) has the contract and the mechanism.
Expressions are far more common than sums, and so the cost of the same mechanism was the question.

| option | why not, or why |
|---|---|
| fail where a join meets an overflow | Whether a guard has run by then depends on the order of the join. |
| the cases of sums, as they are | A case lacks the conditions that need the missing value. That of `a(x), b(x + 1)` pairs every row of `a` with every row of `b`, and a rule with four tested values has 15 cases. |
| derive the rule once, with its fault as a further column | Every row is stored twice, and counts twice against a quota. |
| have the evaluator notice an overflow, and only then compile the cases | It would cost nothing until then. But an interval index passes over rows without evaluating their tests, so it can miss one. And a query would be planned anew within a commit. Not built. |
| **the cases, behind a suspicion** | Chosen. The suspicion has no columns, and holds if any functor overflows behind only those literals that lead to its arguments. All of it is rules, so no evaluator changed. |

Each expression that may overflow gets a literal of its own, and is then treated as a sum is. A case needs to say "this expression overflows" where the expression has no value, so functors have total twins, and `FaultOf` says why one had none.

**What makes the suspicion cheap.**

- `a + b` overflows only if one of them cannot be doubled. So shortest paths test `dist` and `cost` each alone, and join nothing.
- A program scans one atom for it. A query keeps the atoms that give its keys, or it would read a whole view.
- The first form enumerated each range again. That doubled the work of `i = range(…), i * i = 4`, and 12 tests of quotas failed for it: a stored query near its quota would have been ended by the upgrade.
  Now a bound on the magnitude follows from the ends of the range, and those tests are as they were.

**What it still costs.** The cases are compiled, and have their indexes. A query with a star of ten atoms and a sum of ten terms in its head takes 370 kB, where 100 fitted in 10 MB. A query whose only arithmetic is in its head does its join twice.
An upgrade would have ended such stored queries. So that code is now free, but a query is charged at least a quarter of all its code.
Registering shortest paths takes between 1,000 and 2,000 units of work, where it took under 1,000.

**What the random programs found.**

- Two suspicions with one rule in common were taken for the same relation, which hid errors and made up others (seeds 633, 809, 981).
- A test was kept before the atom that now binds its variable (seed 180).
- A range whose number an atom binds was left out as "dependent" by the reference, though it was empty. Such a variable no longer counts as missing.
- With workers a plan is rewritten twice, and an intermediate's filters could come before their atoms (seed 1472). That fault was older.

**Left as it is.** Beyond four tested values in one rule, tests are dropped, so a guard that itself computes may not count. One random program in 5,000 had an error too many for that (seed 3786), and none had one too few.
`to_number` of twenty digits is an overflow: it is a number, and does not fit.
