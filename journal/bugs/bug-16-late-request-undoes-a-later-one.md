# Bug 16: a late `DELETE` or `PUT` undid a later request

**Found by.** The review of 0.2.0.

**How it showed.** A client gave up on a partitioned gateway, deleted its query at another, and registered the name anew. When the link healed, the first attempt deleted the new query. A late `PUT` brought a deleted one back.

**Cause.** The registry's entries had no condition.

**Fix.** A client reads the name's version, and sends it with every attempt. The registry makes or deletes a query only if it has answered no other request for that name since (`log/src/machine/versions.rs`). A version is a count of the tenant's requests and the id of the query that was there. The id keeps a retry whose first attempt succeeded from deleting a successor. An id for each request was the alternative, but it would not stop a call that was given up altogether.

For a client that sends no version, the gateway reads one first. A request that stalls before that answer is dropped when its client hangs up, and one that stalls later is stale. Nothing can protect such a client from a request that stalls on its way to the gateway: it cannot be told from a new one.

**Cost.** Format 7: two entries, one read, and at most 20 KiB for each tenant in the registry. Each `PUT` and `DELETE` takes one more round trip. Of two plain requests for one name at once, one may get `503`. Until format 7 is in force [less is protected](bug-125-late-attempt-before-format-7.md).

**Test.** `an_attempt_that_comes_late_undoes_no_request_that_was_answered_since` in `log/tests/logs/registry.rs`; `test_a_late_attempt_…` in `tests/test_doubt.py`, and its twin in `clients/typescript/test/doubt.test.ts`. The simulation and the hunt now use a name again after an unanswered request.

A later attack on the fix found no way round it. With plain HTTP, 9,000 registrations at once all got `201`, and as many deletions `204`. Equal requests for one name at once got what 0.2.0 gave them. Only a `PUT` and a `DELETE` that race get the `503`. The gateway could repeat such a request itself, but it cannot know that its client still waits.
