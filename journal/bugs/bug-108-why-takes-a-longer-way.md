# Bug 108: `why` does not always take the fewest steps

**Found by.** The review of 0.2.0.

**How it showed.** A machine was 4 hops away by one rule and 6 by another, and `why` showed the 6.

**Cause.** A row's rank was the round that derived it in the rewritten plan. Each relation that lowering or rewriting adds to a recursion, such as the projection for a `_`,
cost a round of its own. A sibling: under a subsumptive rule, rounds go by the numbers, so of two equally cheap paths the longer could get the lower rank.

**Fix.** For an explanation, the added relations are brought to a fixed point before each round of the declared ones. A plan that prunes is evaluated a second time without pruning,
confined to the rows that the first chose. So ranks are in the order of the least heights.

**Cost.** `why` and `show` evaluate rules with a subsumed recursion twice, each time within the quotas. No format changes.

**Tests.** `crates/engine/tests/delta/fewest_steps.rs` compares the height of every explanation with that of a naive evaluation, for random rules and for random shortest paths.
