# A sum that does not fit is an error, and errors are rows

**The problem.** A `sum` beyond 64 bits had no value, so `alarm() :- n = sum x : { load(x) }, n > 1000.` lost its row just when the load was greatest. The subscriber got an ordinary deletion. Only a counter told.

**What is wanted.** An error, if every literal of the rule that does not need the sum's value holds, and the same in every copy, at every replay, and on both evaluators.

| option | why not, or why |
|---|---|
| fail where the accumulator overflows | Summaries are kept for every group and shared among queries. A group that no rule asks about, or that a guard rules out, would end a query. |
| fail where a join reads such a sum | Whether a guard comes before or after that step depends on which atom has changed, and on adaptive choices. A load and a step would disagree. |
| saturate, or widen to 128 bits | The first is a wrong number. The second changes every row and every client. |
| **derive errors by rules** | Chosen, as Materialize has a collection of errors. They are then a function of the inputs, like any relation. An evaluator only looks whether one table is empty. |

`lower/overflow.rs` writes, for each sum, the rule without what needs its value, and with `Fold::Overflow` in its place. Overflowing expressions can follow as further cases into the same relation, with no change to an evaluator.

**What the simple form gets wrong.** Each was found on paper, and has a case in `engine/tests/language.rs`.

- Two sums that both overflow hide one another: each one's error rule needs the other's value. So there is a case for each set of them. A sum that only goes to the head is left out of the others' cases, which keeps the usual rule
  linear. Beyond three tested sums the tests are dropped. That can only add an error where a sum has overflowed, and never hides one.
- Taking literals out of the flat rule is unsound. A later aggregate's demand was derived with the sum's value, and lacks the very group that has overflowed. So cases are made from checked clauses, and are lowered again. Relations that come out the same are then shared, or
  the rows of every sum would have been derived twice.
- `n = sum …, n = range(0, 1 bshl 60)` is a test. Without the sum it would enumerate. Ranges that depend on the value are left out.
- With a head of no columns, what is left of a body falls apart, and each part is evaluated eagerly: `label(n, l)` would read all of a public view. So a case keeps the variables that its rule needs, is joined like that rule, and reads nothing beyond the failed check.
- With workers, an error row reaches one partition. The others would publish their part of the cut, and a halting group catches up with its furthest member. So the errors are broadcast, and no worker completes that time.

**The cost.** Delta rules read the same table of sums in another way, so a rule with a sum has a second join up to that sum, and no second summary. A query records those reads twice. Workers keep a second total for each group. A rule without a sum has the same plan as before.

**The check.** The reference evaluator finds errors by another method: it goes on without the value, and sees whether all else holds. The cross-check's 2,000 random programs have sums of extreme numbers, and each evaluator must report the reference's error at the same batch.
