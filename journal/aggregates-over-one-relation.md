# An aggregate reads one relation, and what that costs inside a recursion

## The problem
The language lets an aggregate have any body, nest, use the rule's variables and give witnesses. Two incremental evaluators
would each have to get all of that right under retraction.

## The choice
A plan's aggregate reads one relation of an earlier stratum, grouped by some of its columns. The front end turns every other
body into a relation of rows. Where the body does not ground its group (`count : { e(z), z > x }`), those rows are derived
for a *demand*: the values of `x` that the rest of the rule can give.

## What that first left out
Rows must be complete before they are summed up, so a demand cannot come from the rule's own recursion. The first version
refused such rules, on the guess that nobody writes them. Soufflé's own tests have one
(`evaluation/aggregates_non_materialised`), and stepping through an order with `min z : { e(z), z > x }` is another. The
same version refused `sum w : { item(i + 1, w) }` in a recursion, which needs no demand at all: `i + 1` is now computed
outside the aggregate.

The options for the rest, of which only the last was built:
1. **Aggregates with parameters in both evaluators.** Exact and general, but it is the double work that the flat plan avoids.
2. **Run the recursion without its aggregates, and take that as the demand.** `r(n + 1) :- r(n), 0 < count : { e(z), z > n }`
   would then never end. A hang is worse than a refusal.
3. **Snap each compared value to the next value in the body.** It always ends, but covers only comparisons, and the demand is
   a product over all of them.
4. **Option 2, column by column, and only where it plainly ends:** values are copied, picked by `min` or `max`, or counted
   towards a limit. Anything else is refused with a hint.

Of 100,000 random programs, 10,663 have such a domain in their plan, so the cross-check covers it well. About 8% of the
generator's programs are still refused; it draws recursions that compute far more often than people do.

## The price
A rank or a successor keeps a row for each pair, where Soufflé scans an index and keeps nothing. An aggregate over an ordered
index, in both evaluators, would remove that.
