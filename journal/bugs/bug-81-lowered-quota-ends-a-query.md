# Bug 81: a lowered quota ended a query that never grew

**Found by.** The review of 0.2.0.

**How it showed.** `rows` was lowered below what a query had. It went on until an evaluator restarted, and was then ended at both copies.

**Cause.** All of a restored query's rows counted as growth. So did its plan, and with a lowered `memory` any change at all, even a deletion.

**Fix.** A tenant's limit is its quota or what it needed at the cut before, whichever is more. A rebuild is held only to the highest quotas that it has had, which the catalog now remembers.
At a cut that the query has passed it has twice those, or twice the defaults, which covers a quota that an earlier version lowered.

**Cost.** The catalog has a new field, which an earlier build drops. A tenant that is beyond its `memory` has its symbols swept at each cut that adds any.

**Test.** `a_lowered_budget_ends_only_a_query_that_grows_however_it_is_rebuilt` in `engine/tests/delta/rebuilds.rs`.
A later attack on the fix added tests of the plan (`query/tests/query/isolation.rs`) and of what the catalog remembers (`topology/tests/checking.rs`).
