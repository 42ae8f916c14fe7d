# Bug 93: a gateway that had missed a revision answered `400` to sound requests

**Found by.** The review of 0.2.0.

**How it showed.** A gateway was paused while a revision added a relation and a view. It then refused a write and a query that used them, for good.

**Cause.** It judged them by the catalog that it had.

**Fix.** Before it refuses a write, a query, a source's name or an `at_least`, it asks the registry for the catalog's version. If a later revision is in force, it answers `503`.

**Cost.** Such a refusal takes one more round trip, and is `503` while the registry has no leader.

**Test.** `a_gateway_that_has_missed_a_revision_does_not_call_a_request_wrong` in `cli/tests/cluster/inside.rs`.
