# Bug 83: `apply` removes a view that a query names in an unneeded rule

**Found by.** The review of 0.2.0.

**How it showed.** `apply` reported no broken query. Then `why` failed, and the next restart ended the query, whose text no longer compiled.

**Cause.** A registration recorded the inputs of the query's plan, and lowering drops the rules that the answer does not need.

**Fix.** A registration records every view that the text names. The registry cannot compile, so what earlier builds recorded stays as it is. For those:

- Before a gateway stages a network that lacks a view, it goes through the texts of all queries, and refuses as the registry would. A preview does the same.
- If the revision comes into force all the same, the evaluators end those queries at once, with the registry's reason.

**Cost.** An `apply` that removes a view reads all queries once. A text is checked twice where it is compiled. `positions` may name more sources. No format changes.

**Tests.** `tests/bugs/083_view_in_an_unneeded_rule.py`, and for an earlier build's record `a_query_is_broken_by_the_loss_of_a_view_that_it_names_whatever_the_registry_has_recorded`.
